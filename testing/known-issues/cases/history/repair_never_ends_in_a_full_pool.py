"""Promise 7: a second copy "is back within 60 s, while there is room".

Three servers have 60 parcels with two copies. Server 0 was once drained, and the drain called off (--reboot: it was once
rebooted). A client holds all other pages. Server 0 reboots and is formatted, so it has over 20,000 free pages for about 60
pages of copies. No copy is ever restored. 65 s later server 1 reboots, and confirmed parcels with two copies are lost.

Cause: a shelf whose index lies in two racks must get its next index in two racks, even in a repair
(crates/protocol/src/admin/leader/mover/round.rs, `racks_needed`: `guards_pairs` looks at which servers lend, and not at
which have room). The full servers lack the one page for it, so each round copies the parts, and then throws them away.
--control has the same full pool and the same two reboots, without the earlier drain.
"""
import os, sys, time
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
    if "--reboot" in sys.argv and not control: reboot(pool, 0)
    elif not control:
        pool.must("server", "drain", 0); time.sleep(4); pool.must("server", "add", pool.address(0))
    time.sleep(6)
    client.close()
    with keelring.Client(pool.file, timeout=10) as client:
        group = client.join_group("job", keep=600)
        parcels += put()
    held, count = [], 16384
    while count:
        try: held.append(hog.grab(count, timeout=.3 if count > 1 else 3))
        except keelring.LeaseLostError: pass
        except (keelring.PoolFullError, keelring.BusyError): count //= 4
    reboot(pool, 0)
    time.sleep(65)
    status = pool.status()
    lacking, free = sum(it["lacking_a_copy"] for it in status["groups"]), [it["free"] for it in status["servers"]]
    reboot(pool, 1)
    time.sleep(4)
    lost = gone(keelring.Client(pool.file, timeout=10), parcels)
    try: listed = len(keelring.Client(pool.file, timeout=10).join_group("job").parcels())
    except keelring.KeelringError as error: listed = repr(error)
    return bool(lacking or lost), f"65 s after the reboot {lacking} of 60 parcels lack a copy, with {free} free pages; the next reboot loses {lost}, and a list gives {listed}"

_pool.main(test)
