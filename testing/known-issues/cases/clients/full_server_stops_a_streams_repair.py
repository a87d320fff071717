"""A stream with two copies is lost to two failures that are 70 s apart, although there was room to save it.

Promise: the client replaces a copy whose server has been silent for 10 s, within 60 s while there is room.
Symptom: of three servers, the small one is full. Server 0 dies. The chunks that are left on the small server could be
copied to server 1, which has plenty of room, but they never are. When the small server dies 70 s later, the stream is lost.
Cause: crates/keelring/src/data/stream/body.rs:62-63 ends the round at the first chunk that is refused ("it would refuse
the next"). That is untrue with two copies, since each chunk must avoid another server. Every round stops at that chunk.
In the control, the third server is as large as the others.
"""

import os
from _pool import CONTROL, MiB, Pool, main
from _second_loss import lose_both_and_read


def test():
    import keelring

    with Pool(3, ["256MiB", "256MiB", "256MiB" if CONTROL else "48MiB"]) as pool:
        client = keelring.Client(pool.file)
        rows, stream = os.urandom(100 * MiB), client.stream(copies=2)
        stream.write(rows)
        stream.trim()
        pool.kill(0)
        return lose_both_and_read(pool, client, stream, rows, 0, 2)


main(test)
