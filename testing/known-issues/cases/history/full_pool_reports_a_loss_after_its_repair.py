"""Promise: a list gives PartlyLost after a second loss only if that comes "before the repair has ended".

In a full pool, server 0 reboots, and every second copy is restored, as `status` confirms. 25 s later server 1 reboots. No
parcel is lost, but the list gives PartlyLost, and advises closing the group.

Cause: only the rebooted server has a page for the index, and no group counts as mended while any index lies in one rack
(crates/protocol/src/admin/leader/mover.rs, `note_mended`). --control does not fill the pool.
"""
import os, time
import keelring, _pool
from _job import gone


def reboot(pool, server):
    pool.kill(f"n{server}"); pool.wipe(f"n{server}"); pool.start(f"n{server}")
    pool.until("format", "--server", server)


def test(control):
    pool = _pool.Pool(servers=3, wardens=1)
    client, hog = keelring.Client(pool.file, timeout=10), keelring.Client(pool.file)
    group = client.join_group("job", keep=600, timeout=20)
    time.sleep(1.5)
    put = lambda: [str(group.put(os.urandom(9000), copies=2)) for _ in range(30)]
    parcels = put()
    client.close()
    with keelring.Client(pool.file, timeout=10) as client:
        group = client.join_group("job", keep=600)
        parcels += put()
    held, count = [], 0 if control else 16384
    while count:
        try: held.append(hog.grab(count, timeout=.3 if count > 1 else 3))
        except keelring.LeaseLostError: pass
        except (keelring.PoolFullError, keelring.BusyError): count //= 4
    reboot(pool, 0)
    time.sleep(25)
    status = pool.status()
    lacking, free = sum(it["lacking_a_copy"] for it in status["groups"]), [it["free"] for it in status["servers"]]
    reboot(pool, 1)
    time.sleep(4)
    lost = gone(keelring.Client(pool.file, timeout=10), parcels)
    try: listed = len(keelring.Client(pool.file, timeout=10).join_group("job").parcels())
    except keelring.KeelringError as error: listed = repr(error)
    return not lacking and listed != 60, f"25 s after the reboot {lacking} of 60 parcels lack a copy, with {free} free pages; the next reboot loses {lost}, and a list gives {listed}"

_pool.main(test)
