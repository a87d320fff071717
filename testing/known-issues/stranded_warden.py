"""A warden learns of new servers only from the servers that it knows."""

import signal
from time import sleep

from harness import Client, Pool, expected_to_fail, once_ready, run, serve

SHAPE = "--pages", 1024, "--seats", 16

@expected_to_fail(r"pages of a killed client are not back")
def a_warden_misses_the_replacement_of_its_last_server():
    """The warden is paused meanwhile, and its pool file is the new one."""
    pool = Pool(*SHAPE, servers=1, size="16MiB")
    warden = serve("warden")
    sleep(1)
    warden.send_signal(signal.SIGSTOP)
    run("server", "add", pool.start_spare(), *SHAPE)
    run("server", "drain", 0)
    run("server", "remove", 0)
    pool.kill(0)
    warden.send_signal(signal.SIGCONT)
    sleep(2)
    once_ready(lambda: Client().hold(100)).kill()
    pool.require_all_free_within(12)
