"""A new client follows the founding of the server that answers first. If that founding's settings have
never heard of the other server in the pool file, the client stops asking that server."""

import os, shutil, signal, threading
from pathlib import Path
from time import sleep

from harness import (Client, Group, Pool, expected_to_fail, read_parcel, require, run)

SMALL = "--pages", 1024, "--seats", 16

def leave_a_parcel_on(server):
    parcel = Group(client := Client(), "job", keep_s=600).put_on(server, key=b"kept")
    client.close()
    return parcel

def require_no_client_misses(pool, parcel):
    """Server 1 answers a new client 0.2 s later than server 0. Any error is allowed."""
    node = pool.nodes[1]
    node.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, node.pid, os.WSTOPPED)
    threading.Timer(0.2, node.send_signal, [signal.SIGCONT]).start()
    client = Client()
    sleep(1)
    if (group := Group(client, "job", keep_s=600, may_fail=True)).status == "OK":
        (status, keys), seen = group.list(), read_parcel(client, parcel)
        require(status != "OK" or keys == [b"kept"],
                f"a healthy server has the parcel, but the list is {keys} and a read gives {seen}")

def small_pool(servers):
    """Its regions can be copied or searched in a moment."""
    return Pool("--pages", 1024, "--seats", 16, servers=servers, size="16MiB")

@expected_to_fail(r"a healthy server has the parcel, but the list is")
def older_file_founds_a_second_pool():
    """A pool of one server has grown to two. The first loses its memory, and is formatted with the
    pool file from before. A client with the latest file must not find the second's group empty."""
    pool = small_pool(1)
    shutil.copy("pool.toml", "older.toml")
    run("server", "add", pool.start_spare(), *SMALL)
    parcel = leave_a_parcel_on(1)
    pool.kill(0)
    for file in Path().glob("region0*"):
        file.unlink()
    pool.start(0)
    run("format", *SMALL, "--pool", "older.toml")
    require_no_client_misses(pool, parcel)

@expected_to_fail(r"a healthy server has the parcel, but the list is")
def region_of_a_smaller_trial():
    """A trial pool of one server was made from a copy of the pool file. A real node serves its
    region. A new client must not find the other server's group empty."""
    pool = small_pool(2)
    parcel = leave_a_parcel_on(1)
    Path("trial.toml").write_text(Path("pool.toml").read_text().replace(pool.address(1), ""))
    os.chmod("trial.toml", 0o600)
    pool.restart("trial")
    run("format", *SMALL, "--pool", "trial.toml")
    pool.restart("trial")
    require_no_client_misses(pool, parcel)
