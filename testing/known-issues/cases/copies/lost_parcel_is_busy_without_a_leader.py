"""Promise: reads need no warden (docs/parcels.md).

Symptom: a server comes back blank, so some parcels that lay on several servers have lost a part. They give `Gone` at
once. Then two of three wardens are down, and a read of such a parcel gives `Busy`. Sound parcels are still read,
even in one call with the lost ones.

Cause: a reader that misses a part below a whole root asks the leader whether the group lives
(journal/bug-gone-parcel-came-back.md).

--control leaves the wardens running.
"""

import time

import keelring
from _pool import Pool, attempt, content, main, now, until


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(servers=3, wardens=3, size="512MiB", flags=("--seats", 64, "--batch", 16))
    client = pool.client(timeout=3)
    groups = [client.join_group(f"job{n}", keep=600) for n in range(32)]
    victim, data = 1, content(b"sound", 500_000)
    big = [[g.put(bytes(4 << 20)) for _ in range(6)] for g in groups]
    sound = [it for it in (groups[0].put(data, one_server=True) for _ in range(40)) if it.server != victim][:10]
    pool.wipe(victim)
    pool.start(victim)
    until(
        lambda: not pool.run("format", "--server", victim, "--force", "--batch", 16, check=False).returncode,
        20,
        "the format",
    )
    time.sleep(4)

    def gone(r: keelring.ParcelRef) -> bool:
        return r.server != victim and isinstance(attempt(client.read_parcel, r), keelring.ParcelGoneError)

    holed = [r for refs in big for r in list(filter(gone, refs))[:1]]
    if len(holed) < len(groups) // 2:
        raise RuntimeError(f"only {len(holed)} groups have a parcel that has lost a part")
    if not control:
        pool.kill_warden(0), pool.kill_warden(1)
    time.sleep(3)

    def batch(refs):
        got = client.read_parcels([(r, 0, r.nbytes) for r in refs], return_exceptions=True, timeout=3)
        return ["right" if it == data else type(it).__name__ for it in got]

    alone = batch(sound)
    began = now()
    one = attempt(client.read_parcel, holed[0])
    took = now() - began
    ours = batch(sound + holed)[: len(sound)]
    return not isinstance(one, keelring.ParcelGoneError) or set(ours) != {"right"}, (
        f"a lost parcel gives {type(one).__name__} after {took:.1f} s; of {len(sound)} sound parcels, "
        f"{alone.count('right')} are read alone, and {ours.count('right')} beside {len(holed)} lost ones"
    )


main(trial)
