"""Promise: a parcel with two copies survives the loss of a server.

Symptom: one bit of one copy is flipped, and reads take that page from the other copy. Nobody replaces the damaged
copy, so the parcel is `Corrupt` once the other server is lost.

Cause: a reader tells nobody of the damage, and the wardens read pages only to move them.

--control flips no bit.
"""

import mmap

from _pool import *


def test() -> tuple[bool, str]:
    import keelring

    pool, rows = Pool(2), b"the rows of a pair"
    with keelring.Client(pool.file) as client:
        reference = client.join_group("job", keep=3600).put(rows, copies=2)
    with open(pool.region(0), "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        assert (at := memory.find(rows)) > 0
        memory[at] ^= not CONTROL
    for _ in range(20):
        with keelring.Client(pool.file) as client:
            assert client.read_parcel(reference) == rows
        time.sleep(1)
    pool.must("format", "--server", 1, "--force", "--seats", 64)
    with keelring.Client(pool.file) as client:
        try:
            assert client.read_parcel(reference) == rows
        except keelring.CorruptError as error:
            return True, f"20 s after the damage, one loss has cost the parcel: {error}"
    return False, "the parcel has survived"


main(test)
