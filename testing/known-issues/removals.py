"""An orderly removal of a server takes away something that only that server knew of a group."""

import os, signal
from time import monotonic, sleep

from harness import (Client, Group, Pool, call, expected_to_fail, patiently, read_parcel, require, run,
                     serve)

SMALL = "--pages", 1024, "--seats", 16

def remove(server):
    run("server", "drain", server)
    run("server", "remove", server, "--wait-s", 10)

@expected_to_fail(r"into a keep time of 30 s, a read of the parcel gets GONE")
def removal_discards_a_mark():
    """A job rejoins late in its keep time, while the server with its parcel is down, and exits. That
    server returns, and the other is removed before any watcher runs. The keep time began again."""
    pool = Pool(*SMALL, servers=2, size="16MiB")
    warden = serve("warden")
    parcel = Group(first_run := Client(), "job", keep_s=30).put_on(0)
    first_run.close()
    sleep(24)
    warden.kill()
    pool.kill(0)
    Group(second_run := Client(), "job", keep_s=30)
    left = monotonic()
    call("close", second_run.pointer)
    pool.start(0)
    remove(1)
    serve("warden")
    sleep(max(0, left + 22 - monotonic()))
    status = patiently(read_parcel, Client(), parcel)
    require(status == "OK", f"22 s into a keep time of 30 s, a read of the parcel gets {status}")

@expected_to_fail(r"the list is OK, and lacks the parcel")
def two_replacements_hide_a_loss():
    """A job's parcel expires on server 0 during a cut, and the job later goes idle. Both servers are
    then replaced in good order. The job's next list must not be silently empty."""
    pool = Pool(*SMALL, servers=2, size="16MiB")
    pool.far_away(0)
    serve("warden")
    Group(member := Client("far.toml"), "job").put_on(0)
    os.kill(pool.relays[0].pid, signal.SIGSTOP)
    sleep(9)
    os.kill(pool.relays[0].pid, signal.SIGCONT)
    sleep(3)
    Group(driver := Client(), "job", keep_s=600)
    for client in member, driver:
        call("close", client.pointer)
    for server in 1, 0:
        remove(server)
        run("server", "add", pool.start_spare(), *SMALL)
    status, keys = Group(Client(), "job").list()
    require(status != "OK" or keys, "the list is OK, and lacks the parcel")
