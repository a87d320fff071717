"""Scratch directories in a folder of our own."""
import contextlib, os, select, shutil, subprocess, tempfile
from pathlib import Path

def mounts(path):
    return [it.split()[2] for it in open("/proc/self/mounts") if it.split()[1] == str(path)]

@contextlib.contextmanager
def scratches(pool):
    folder, started = Path(tempfile.mkdtemp(prefix="keelring-scratch-")), []
    def start(name, *flags, wait=True, **options):
        (path := folder / name).mkdir(exist_ok=True)
        options.setdefault("stderr", open(log := pool.dir / f"{name}.log", "a"))
        process = pool.spawn([pool.bin, "scratch", *flags, path], stdout=subprocess.PIPE, start_new_session=True, **options)
        process.path, process.log = path, log
        started.append(process)
        if wait and not (select.select([process.stdout], [], [], 30)[0] and process.stdout.readline()):
            raise RuntimeError(log.read_text())
        return process
    try:
        yield start
    finally:
        for process in started:
            process.kill()
            process.wait()
        for process in started:
            for _ in mounts(process.path):
                subprocess.run(["umount", "--lazy", "--no-canonicalize", "--internal-only", process.path])
        shutil.rmtree(folder, ignore_errors=True)

def write(pool, path, mib):
    return pool.spawn(["dd", "if=/dev/urandom", f"of={path}", "bs=1M", f"count={mib}", "conv=fsync"], stderr=subprocess.DEVNULL)

def last(process):
    return (process.log.read_text().strip().splitlines() or [""])[-1][-160:]
