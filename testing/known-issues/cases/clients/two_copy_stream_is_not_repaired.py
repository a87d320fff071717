"""A stream with two copies is lost to two failures that are 70 s apart, because other streams block its repair.

Promise: the client replaces a copy whose server has been silent for 10 s, within 60 s while there is room.
Symptom: a client with the default options has a trimmed stream with two copies, and 120 `one_server` streams that are
appended to just as a server hangs. No copy is replaced, although the pool is nearly empty. A second server loses its
memory 70 s later, and the stream with two copies gives `LeaseLostError` for good. With `timeout=600`, one
`one_server` stream is enough.
Cause: one thread tends all streams (crates/keelring/src/keeper.rs:85), and first collects each one's idle writes
(crates/keelring/src/data/stream/body.rs:77). `Transfer:end` (stream/target.rs:117) ignores MOVE_DEADLINE, and waits for
the silent server until the user's deadline (target.rs:97-99). Each such stream then costs 3 s more in every round.
The control leaves out the last appends to the `one_server` streams.
"""

import os, signal, time
from _pool import CONTROL, MiB, Pool, main
from _second_loss import lose_both_and_read


def test():
    import keelring

    with Pool(3, "512MiB") as pool:
        client = keelring.Client(pool.file)
        partitions = [client.stream(one_server=True) for _ in range(120)]
        for partition in partitions:
            partition.write(bytes(4096))
            partition.trim()
            partition.write(bytes(4096))
        rows, stream = os.urandom(48 * MiB), client.stream(copies=2)
        stream.write(rows)
        stream.trim()

        pool.nodes[0].send_signal(signal.SIGSTOP)
        time.sleep(0.01)
        for partition in [] if CONTROL else partitions:
            partition.write(bytes(MiB // 2 - 1))  # This starts the write of one page, and returns.
        return lose_both_and_read(pool, client, stream, rows, 0, 1)


main(test)
