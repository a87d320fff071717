"""Promise: a warden needs a hard limit of 300 files, three for each server, and four for each client
(docs/operations.md, "Sizing").

Trigger: the wardens of 128 servers are restarted one at a time under that limit, with `--metrics`, as the package and
the Kubernetes manifest start them. See journal/bug-metrics-used-up-a-wardens-files.md.

--control leaves `--metrics` out.
"""

import time

import _pool
from _pool import Job, Pool, now, say, setting, usage


def test(control: bool) -> tuple[bool, str]:
    servers = setting("servers", 128)
    pool = Pool(servers, 3, "8MiB", ("--seats", 16))
    files = setting("files", 300 + 3 * servers + 4 * 8)
    pool.warden_prefix = ("prlimit", f"--nofile={files}")
    pool.warden_flags = () if control else ("--metrics", "127.0.0.1:7410")
    troubles = []
    for name in "w0", "w1", "w2":
        pool.kill(name, _pool.signal.SIGTERM)
        pool.start(name)
        end = now() + 60
        while pool.run("health", "--warden", pool.net.ip(name) + ":7420")[0] and now() < end:
            time.sleep(0.5)
        code = pool.procs[name].poll()
        troubles += [] if code is None else [f"{name} exited"]
        say(
            name,
            f"has exited with {code}: {pool.log(name).splitlines()[-1]}"
            if code is not None
            else f"has (seconds, MiB, threads, files) {usage(pool.procs[name].pid)} of {files} files",
        )
    time.sleep(5)
    watcher, victim = Job(pool), Job(pool)
    victim("len(held := (client := keelring.Client(pool)).grab(500))")
    if (joined := watcher.attempt("(client := keelring.Client(pool)).join_group('job', timeout=30).name"))[0] != "ok":
        troubles.append(f"a join gave {joined[0]}")
    time.sleep(2)
    victim.process.kill()
    began = now()

    def is_held():
        return any(str(victim.process.pid) in it["name"] for it in pool.status()["clients"] if it["pages"])

    while (held := is_held()) and now() < began + 60:
        time.sleep(0.5)
    if held:
        troubles.append(f"a killed client's pages were still held after {now() - began:.0f} s")
    return bool(troubles), f"with {files} files for {servers} servers, " + (
        ", and ".join(troubles) or "the wardens did their work"
    )


_pool.main(test)
