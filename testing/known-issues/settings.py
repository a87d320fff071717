"""Changes of the limit that succeed, and do not last."""

import os, signal, subprocess
from pathlib import Path

import harness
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

CLOCK_AHEAD = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 600;
    return result;
}"""

@expected_to_fail(r"a limit of 55 was confirmed last, and a grab of 56 pages gets OK")
def failed_limit_beats_a_later_one():
    """A limit from a clock that is ahead reaches only server 0, and fails. The other two confirm a lower one."""
    def signal_nodes(number, *servers):
        for server in servers:
            pool.nodes[server].send_signal(number)

    # The test's own directory may not allow programs.
    with open(os.memfd_create("clock"), "rb") as shim:
        path = f"/proc/{os.getpid()}/fd/{shim.fileno()}"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", path], input=CLOCK_AHEAD, text=True, check=True)
        pool = Pool(*SMALL, servers=3, size="16MiB")
        signal_nodes(signal.SIGSTOP, 1, 2)
        subprocess.run([harness.command, "limit", "500"], env={**os.environ, "LD_PRELOAD": path}, capture_output=True)
    signal_nodes(signal.SIGSTOP, 0)
    signal_nodes(signal.SIGCONT, 1, 2)
    run("limit", 55)
    signal_nodes(signal.SIGCONT, 0)
    run("limit")
    status = Client().grab_exact((Page * 56)(), 5)
    require(status == "OVER_LIMIT", f"a limit of 55 was confirmed last, and a grab of 56 pages gets {status}")
