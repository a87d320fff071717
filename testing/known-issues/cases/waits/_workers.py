"""Clients in C (_worker.c), which obey lines on their input."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

from _pool import Pool


class Worker:
    def __init__(self, pool: Pool, threads: int = 1, core: int | None = None) -> None:
        program, prefix = pool.dir / "worker", os.environ["KEELRING_PREFIX"]
        built = Path(os.environ.get("TMPDIR", "/tmp")) / f"worker-{pool.dir.name}"
        if not program.exists():
            source = Path(__file__).with_name("_worker.c")
            flags = f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lkeelring", "-pthread"
            subprocess.run(["cc", "-O2", source, "-o", built, *flags], check=True)
            program.symlink_to(built)
        pin = [] if core is None else ["taskset", "-c", str(core)]
        line = [*pin, str(program), str(pool.file), str(threads), str(pool.dir / "owners")]
        self.child = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        pool.children.append(self.child)
        self.hear()

    def say(self, line: str) -> None:
        print(line, file=self.child.stdin, flush=True)

    def hear(self) -> Any:
        assert self.child.stdout
        return json.loads(self.child.stdout.readline())

    def ask(self, line: str) -> Any:
        self.say(line)
        return self.hear()

    def nice(self) -> int:
        """The lowest nice value of any of its threads."""
        return min(os.getpriority(os.PRIO_PROCESS, int(it)) for it in os.listdir(f"/proc/{self.child.pid}/task"))


def ask_all(workers: list[Worker], line: str) -> list[Any]:
    for it in workers:
        it.say(line)
    return [it.hear() for it in workers]


def totals(workers: list[Worker]) -> dict[str, int]:
    seen = ask_all(workers, "stats")
    sums = {key: sum(it[key] for it in seen) for key in ("ok", "empty", "busy", "lost", "twice", "trips", "kept")}
    return sums | {key: max(it[key] for it in seen) // 1000 for key in ("slowest", "longest")}
