"""Promise 7: a pair's second copy is back within 60 s.

Symptom: a page in one copy of a pair is damaged. Reads turn to the other copy, and tell nobody. A minute later the
other server stops, and the pair cannot be read.

Cause: only the leader's own reading of all pairs finds damage, at up to 18 MB/s. That takes hours in a large pool.
The script has 2 GiB of pairs, and damages every tenth.

Control: nothing is damaged.
"""

import time
from collections import Counter

import keelring
from _data import data, put, read
from _pool import CONTROL, Pool, main
from _region import LABEL_LEN, Region

SIZE = 10 << 20


def test() -> tuple[bool, str]:
    pool = Pool(2, size="2304MiB", wardens=1, flags=("--seats", 16, "--lease-s", 30))
    job = keelring.Client(pool.file)
    pairs = dict([*put(job.join_group("job", keep=3000), 200, SIZE, copies=2).items()][::10])
    region, starts = Region(pool.dir / "region0"), {data(key, 32) for key in pairs}
    for at in range(LABEL_LEN, len(region.bytes), 4096):
        if not CONTROL and (start := region.bytes[at : at + 32]) in starts:
            region.flip(at - LABEL_LEN, 0)
            starts.remove(start)
    if {read(job, *it, timeout=20) for it in pairs.items()} != {"right"}:
        raise RuntimeError("a pair with one sound copy cannot be read")
    time.sleep(65)
    pool.stop(pool.nodes[1])
    reads = Counter(read(job, *it, timeout=2) for it in pairs.items())
    return reads["right"] < len(pairs), f"65 s after the damage, the other server stopped, and reads gave {dict(reads)}"


main(test)
