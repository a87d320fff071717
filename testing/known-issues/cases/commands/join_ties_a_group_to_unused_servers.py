"""Promise: during an outage the other servers keep serving, and calls on a group need only the servers of its parcels.

Trigger: a group has one parcel, on server 0. A member joins with a longer keep time while that node is paused. Later
servers 1 and 2 stop, which have never had a parcel of the group. With `--slow`, no node is paused, but round trips take
160 ms. See journal/bug-join-tied-a-group-to-another-server.md.

Control: the second join asks for the same keep time.
"""

import signal
import sys
import time

from _pool import CONTROL, Client, Pool, main


def test() -> tuple[bool, str]:
    is_slow = "--slow" in sys.argv
    pool = Pool(4, size="32MiB", wardens=1, flags=("--seats", 16))
    job = Client(pool, timeout=10)
    for server in (1, 2, 3):
        pool.must("server", "drain", server)
    time.sleep(2)
    group = job.must("join", "job", 600)
    job.must("put", group, "key", 1000, 1)
    for server in (1, 2, 3):
        pool.must("server", "add", pool.at[server])
    for server in range(4) if is_slow else ():
        pool.stop(pool.nodes[server], how=signal.SIGTERM)
        pool.start_node(server, "--latency-us", 160_000), time.sleep(2)
    second = Client(pool, "second", timeout=10)
    time.sleep(3)
    if not is_slow:
        pool.nodes[0].send_signal(signal.SIGSTOP)
    second.must("join", "job", 600 if CONTROL else 3600), time.sleep(0.6)
    pool.nodes[0].send_signal(signal.SIGCONT)
    time.sleep(12)

    pool.stop(pool.nodes[1], pool.nodes[2]), time.sleep(3)
    lacking = [it["lacking_a_copy"] for it in pool.status()["groups"] if it["name"] == "job"]
    listed, closed = job.ask("list", group)[0], job.ask("close", group)[0]
    return (
        (lacking, listed, closed) != ([0], "OK", "OK"),
        f"status counts {lacking} lacking copies, the list gave {listed}, and the close gave {closed}",
    )


main(test)
