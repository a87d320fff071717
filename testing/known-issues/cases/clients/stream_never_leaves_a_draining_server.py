"""Two kinds of stream stay on a draining server for ever, so it can be removed only by force, which loses their bytes.

Promise: streams move off a draining server by themselves, given room for one more chunk in the pool, or an overflow.
Symptom: (a) a stream with two copies and an overflow, in a pool of two servers, moves nothing. (b) A `one_server`
stream moves in part to a server that is too small for it, and stays there although another has room for all of it.
Cause: (a) crates/keelring/src/data/stream/body.rs:104 gives up before line 113 could use the overflow. (b) The first
moved chunk picks the new home at random (stream/target.rs:124), and the others must follow it (body.rs:91, target.rs:61).
The control has one copy in (a), and no `one_server` in (b).
"""

import time
from _pool import CONTROL, MiB, Pool, main


def left_after_a_drain(pool, client):
    pool.run("server", "drain", 0)
    end = time.monotonic() + 30
    while (left := client.stats()["servers"][0]["held"]) and time.monotonic() < end:
        time.sleep(0.5)
    return left


def filled(stream, size):
    stream.write(bytes(size))
    stream.trim()
    return stream


def test():
    import keelring

    with Pool(2, "128MiB") as pool, keelring.Client(pool.file) as client:
        streams = [filled(client.stream(copies=1 if CONTROL else 2, overflow=pool.dir), 16 * MiB)]
        two_copies = left_after_a_drain(pool, client)

    with Pool(4, ["256MiB", "32MiB", "32MiB", "512MiB"]) as pool, keelring.Client(pool.file) as client:
        for server in 1, 2, 3:  # This only makes the streams begin on server 0.
            pool.run("server", "drain", server)
        time.sleep(2)
        streams = [filled(client.stream(one_server=not CONTROL), 30 * MiB) for _ in range(6)]
        for server in 1, 2, 3:
            pool.run("server", "add", pool.addresses[server])
        time.sleep(2)
        one_server, free = left_after_a_drain(pool, client), client.space()["free"]
    return bool(two_copies or one_server), (f"pages left on the draining server: (a) {two_copies}, with an overflow; "
                                            f"(b) {one_server}, while {free} are free")


main(test)
