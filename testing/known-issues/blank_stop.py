"""The wardens record only the runs of formatted regions, so they cannot confirm the stop of a blank one."""

import subprocess
from pathlib import Path
from time import sleep

from harness import Client, Group, Pool, attempt, expected_to_fail, free_port, require, serve, ticks


@expected_to_fail(r"(?s)the server is still out.*--assume-current")
def blank_node_stays_out_in_a_new_namespace() -> None:
    """A node loses its memory, is stopped in good order, and starts in a new IPC namespace. The wardens must
    format it after four leases, as they do in its old namespace."""
    pool = Pool(servers=3, size="512MiB")
    serve("warden", "--listen", f"127.0.0.1:{free_port()}", "--dir", "warden")
    Group(Client(), "job")  # A join shows that the warden leads.
    sleep(2)
    pool.kill()
    Path("region0").unlink()
    pool.start()
    pool.nodes[0].terminate()
    pool.nodes[0].wait()

    line = "unshare", "-Ur", "--ipc", *pool.nodes[0].args
    if not subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout.readline():
        raise RuntimeError("the node did not start in a new IPC namespace")
    for _ in ticks(25, 1):
        code, said = attempt("status")
        if not code:
            break
    require(not code, f"the server is still out after 25 s: {said}")
