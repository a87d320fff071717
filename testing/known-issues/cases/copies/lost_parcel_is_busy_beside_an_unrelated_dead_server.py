"""Promise: `Gone` says that a parcel's only copy was lost, and a silent server fails only its own parcels.

Trigger: A lost server is removed by force. Its parcel is read and freed while another server is down.

See journal/bug-unrelated-outage-hid-a-loss.md. `--control` leaves the other server running.
"""

import time

import keelring
from _pool import Pool, attempt, content, main, now


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(servers=8, wardens=3, size="64MiB", flags=("--seats", 256))
    writer = pool.client()
    group = writer.join_group("job", keep=600)
    parcels = [group.put(content(b"%d" % n, 9000), one_server=True) for n in range(60)]
    victim = parcels[0].server
    unrelated = next(at for at in range(8) if all(it.server != at for it in parcels))
    pool.wipe(victim)
    pool.run("server", "drain", victim)
    pool.run("server", "remove", victim, "--force", "--stopped")
    reader = pool.client(timeout=10)
    if not isinstance(first := attempt(reader.read_parcel, parcels[0]), keelring.ParcelGoneError):
        raise RuntimeError(f"the first read gave {first!r}")
    if not control:
        pool.kill(unrelated)
    time.sleep(3)
    seen, is_broken = [], False
    for what, call in [("read", reader.read_parcel), ("free", reader.free_parcels)]:
        began = now()
        outcome = attempt(call, parcels[0])
        is_broken |= isinstance(outcome, keelring.BusyError)
        seen.append(f"a {what} gives {outcome!r} after {now() - began:.1f} s")
    seen.append(f"the list gives {type(attempt(group.parcels)).__name__}")
    return is_broken, f"server {victim} is removed, server {unrelated} is {'up' if control else 'down'}: " + "; ".join(
        seen
    )


main(trial)
