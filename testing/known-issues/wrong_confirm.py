"""`server confirm` takes the operator's word, which is wrong if somebody else has replaced the region."""

import shutil, signal
from time import sleep

from harness import Client, Pool, attempt, expected_to_fail, patiently, require_data, run, write

SHAPE = "--pages", 1024, "--seats", 16

@expected_to_fail(r"the holder reads its page and gets LEASE_LOST")
def a_region_that_another_file_replaced_is_confirmed():
    """Only server 1, which is paused, and the other copy of the pool file know of the format."""
    pool = Pool(*SHAPE, servers=2, size="16MiB")
    shutil.copy("pool.toml", "other.toml")
    pool.kill(0)
    pool.start(0, "moved")
    run("format", "--pool", "other.toml", "--server", 0, *SHAPE)
    pool.nodes[1].send_signal(signal.SIGSTOP)
    pool.kill(0)
    pool.start(0)
    attempt("server", "confirm", 0)
    page = Client().hold_on(0)
    if page and patiently(write, page) == "OK":
        pool.nodes[1].send_signal(signal.SIGCONT)
        sleep(20)
        require_data(page, "the holder")
