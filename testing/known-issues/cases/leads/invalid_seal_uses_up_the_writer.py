"""Promise: "`InvalidError` means that nothing was changed."

Symptom: in a pool of one rack, a writer with two copies accepts its bytes, and `seal` raises InvalidError. The operator
declares a second rack, as the error asks. The repeated seal fails, since the first has discarded the bytes.
(`ParcelWriter.seal`'s own docstring allows this, and so contradicts docs/python.md.)

Cause: crates/keelring/src/data/parcels/writer.rs:117 is the first to check the options of a small writer
(data/store.rs:79), after `seal` has consumed it.

A refusal at `writer` or `write`, or a LostError, is a right answer. --control has the seal refused for its key.
"""

from _pool import *


def test():
    import keelring

    pool = Pool(2)
    for server in 0, 1:
        pool.must("server", "rack", server, "one")
    client = keelring.Client(pool.file, timeout=10)
    group = client.join_group("job")
    try:
        writer = group.writer(copies=2)
        writer.write(rows := content(0, 9000))
    except keelring.InvalidError as error:
        return False, f"the bytes were never accepted: {error}"
    try:
        writer.seal(key=bytes(100_000 * CONTROL))
        raise RuntimeError("the seal succeeded")
    except keelring.LostError as error:
        return False, f"the seal says that the bytes are lost: {error}"
    except keelring.InvalidError as error:
        print(repr(error))
    pool.must("server", "rack", 1, "two")
    time.sleep(3)
    try:
        return client.read_parcel(writer.seal()) != rows, "the repeated seal made the parcel"
    except keelring.KeelringError as error:
        return True, f"after InvalidError, the repeated seal gives {error!r}"


main(test)
