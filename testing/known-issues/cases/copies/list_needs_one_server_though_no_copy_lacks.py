"""Promise: while one copy's server is silent, a list of a group of pairs is complete (docs/parcels.md).

Trigger: Server 0 is repaired twice. The second time, only server 0 itself has a slot for the new index. It is then
paused. With --lose it is wiped and removed.

See journal/bug-list-needed-the-latest-index.md. `--control` leaves free slots on servers 1 and 2.
"""

import collections
import signal
import sys
import time

from _pool import Pool, attempt, content, main, until

FLAGS = ("--seats", 64, "--parcel-slots", 128)


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(servers=3, wardens=3, size="64MiB", flags=FLAGS)
    client = pool.client(timeout=3)
    group, parcels = client.join_group("job", keep=600), {}
    filler = client.join_group("filler", keep=600)

    def put(count):
        for _ in range(count):
            with pool.client() as other:
                data = content(b"%d" % len(parcels), 100)
                parcels[other.join_group("job", keep=600).put(data, copies=2)] = data

    def whole():
        it = next(it for it in pool.status()["groups"] if it["name"] == "job")
        return it["copies_are_counted"] and it["lacking_a_copy"] == 0

    def blank():
        pool.start(0)
        until(
            lambda: not pool.run("format", "--server", 0, "--force", *FLAGS, check=False).returncode, 20, "the format"
        )

    put(30)
    pool.wipe(0), time.sleep(3), until(whole, 40, "the first repair"), blank(), time.sleep(3)
    put(20)
    pool.wipe(0)
    while not control and not isinstance(attempt(filler.put, b"x", full_wait=0), Exception):
        pass
    blank(), time.sleep(3), until(whole, 40, "the second repair"), time.sleep(5)
    if "--lose" in sys.argv:
        (
            pool.wipe(0),
            pool.run("server", "drain", 0),
            pool.run("server", "remove", 0, "--force", "--stopped"),
            time.sleep(10),
        )
    else:
        pool.nodes[0].send_signal(signal.SIGSTOP)
    lists = []
    for _ in range(3):
        time.sleep(5)
        got = attempt(group.parcels)
        lists.append(len(got) if isinstance(got, list) else repr(got)[:70])
    got = client.read_parcels([(it, 0, 100) for it in parcels], return_exceptions=True)
    reads = collections.Counter(
        "right" if a == b else type(a).__name__ for a, b in zip(got, parcels.values(), strict=True)
    )
    return lists[-1] != len(parcels) or set(reads) != {"right"}, (
        f"no copy was lacking; without server 0, the lists gave {lists}, and the reads {dict(reads)}"
    )


main(trial)
