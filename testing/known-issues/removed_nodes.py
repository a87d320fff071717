"""A node that was only paused does not know that its server was removed and replaced."""

import os, signal
from time import sleep

from harness import Client, Group, Pool, expected_to_fail, read_parcel, require, run

SMALL = "--pages", 1024, "--seats", 16

@expected_to_fail(r"a read of a live parcel gets GONE")
def paused_node_denies_its_successors_parcel():
    """A client is cut off while server 2 is replaced, and then reaches only the old node. It may get an
    error, but must not be told that a parcel of the new server is gone."""
    pool = Pool(*SMALL, servers=3, size="16MiB")
    pool.far_away(0)
    (reader := Client("far.toml")).hold_on(2)
    for relay in pool.relays:
        os.kill(relay.pid, signal.SIGSTOP)
    run("server", "drain", 2)
    (old_node := pool.nodes[2]).send_signal(signal.SIGSTOP)
    run("server", "remove", 2, "--force")
    run("server", "add", pool.start_spare(), *SMALL)
    parcel = Group(Client(), "job", keep_s=600).put_on(2)
    old_node.send_signal(signal.SIGCONT)
    os.kill(pool.relays[2].pid, signal.SIGCONT)
    sleep(2)
    status = read_parcel(reader, parcel)
    require(status != "GONE", f"a read of a live parcel gets {status}")
