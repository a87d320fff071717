"""Promise: `audit --repair` recovers a damaged parcel's pages, and `status` tells how the pool stands.

Symptom: one bit of a parcel's root is flipped, and the repair puts its pages back. `audit` finds every page free. But
`status` counts those pages for the group, and not as free, for as long as the group lives. The metrics and the limits
use that same count.

Cause: crates/protocol/src/admin/repair.rs:63-66 empties the part's slot, and nobody recounts the share's pages.

--control frees the two parcels in place of the damage.
"""

import mmap

from _pool import *


def test():
    import keelring

    pool = Pool(1)
    sizes = {b"the large parcel": 20 << 20, b"the small parcel": 400 << 10}
    with keelring.Client(pool.file) as client:
        group = client.join_group("job", keep=3600)
        references = [group.put(bytes(size), key=key) for key, size in sizes.items()]
        if CONTROL:
            client.free_parcels(*references)
    with open(pool.region(0), "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        for key in () if CONTROL else sizes:
            assert (at := memory.find(key)) > 0
            memory[at] ^= 1
    print(pool.must("audit", "--repair"))

    def missing():
        audit, status = json.loads(pool.run("audit", "--json")[1].splitlines()[0]), pool.status()
        return [it["servers"][0]["pages"] - it["servers"][0]["free"] for it in (audit, status)]

    if sleep_until(lambda: missing() == [0, 0], 45, 1):
        return False, "every page is free, by audit and by status"
    return True, "45 s after the repair audit finds %d pages in use, and status %d" % tuple(missing())


main(test)
