"""`limit --unset` succeeds when one server has stored it, and goes with that server's memory."""

import signal
from pathlib import Path

from harness import Client, Page, Pool, attempt, expected_to_fail, require, run

SMALL = "--pages", 1024, "--seats", 16

@expected_to_fail(r"the limit was unset, and a grab beyond it gets OVER_LIMIT")
def unset_is_lost_in_a_pool_of_two():
    """Server 1 is paused during the command, and server 0 loses its memory before any warden has run."""
    pool = Pool(*SMALL, servers=2, size="16MiB")
    run("limit", 55)
    pool.nodes[1].send_signal(signal.SIGSTOP)
    is_refused, _ = attempt("limit", "--unset")
    pool.nodes[1].send_signal(signal.SIGCONT)
    pool.kill(0)
    for file in Path().glob("region0*"):
        file.unlink()
    pool.start(0)
    run("format", "--server", 0, *SMALL)
    status = Client().grab_exact((Page * 56)(), 5)
    require(is_refused or status == "OK", f"the limit was unset, and a grab beyond it gets {status}")
