"""Promise 7: a parcel with two copies "outlives any one server or declared rack, and can be read meanwhile".

Four servers have 60 pairs. Each server was once drained and taken back, so each has an index, in three racks. A job fills the
pool, and keeps asking for pages. Server 0 reboots, and the repair ends. Then the SAME server fails again. Pairs cannot be read,
even those with both copies on healthy servers. With --reboot, server 0 reboots and the warden restarts (disk intact), and they are LOST.

Cause: a repair replaces an index of three racks with one on the rebooted server alone, and frees the old copies
(`racks_needed`, crates/protocol/src/admin/leader/mover/round.rs). The waiting job takes their pages. That index also names
all the parts of its shelf that needed no repair. --control does not fill the pool. With --sated the job stops asking once the pool is full.
"""
import os, sys, threading, time
import keelring, _pool


def reboot(pool, server):
    pool.kill(f"n{server}"); pool.wipe(f"n{server}"); pool.start(f"n{server}")
    pool.until("format", "--server", server)


def test(control):
    pool = _pool.Pool(servers=4, wardens=1)
    client, hog = keelring.Client(pool.file, timeout=10), keelring.Client(pool.file, lease=60)
    group = client.join_group("job", keep=600, timeout=20)
    time.sleep(1.5)
    parcels = {group.put(data := os.urandom(9000), copies=2): data for _ in range(60)}
    for server in range(4):
        pool.until("server", "drain", server); time.sleep(4); pool.until("server", "add", pool.address(server))
    time.sleep(10)
    held, count = [], 0 if control else 16384
    while count:
        try: held.append(hog.grab(count, timeout=.3 if count > 1 else 3))
        except keelring.LeaseLostError: pass
        except (keelring.PoolFullError, keelring.BusyError): count //= 4
    def ask():  # About 100 pages a second, so the rebooted server keeps plenty of room.
        while not control and "--sated" not in sys.argv:
            try: held.append(hog.grab(1, timeout=1))
            except keelring.KeelringError: pass
            time.sleep(.01)
    threading.Thread(target=ask, daemon=True).start()
    reboot(pool, 0)
    time.sleep(25)
    status = pool.status()
    lacking, free = sum(it["lacking_a_copy"] for it in status["groups"]), [it["free"] for it in status["servers"]]
    if "--reboot" in sys.argv:
        pool.kill("w0"); pool.kill("n0"); pool.start("w0"); reboot(pool, 0)
    else:
        pool.kill("n0")
    time.sleep(25)
    got = keelring.Client(pool.file, timeout=5).read_parcels([(it, 0, it.nbytes) for it in parcels], return_exceptions=True)
    bad = [it for it, data in zip(got, parcels.values()) if it != data]
    return bool(bad), f"after the repair {lacking} pairs lack a copy, with {free} free pages; 25 s after server 0 fails again, {len(bad)} of 60 pairs fail {bad[:1]}"

_pool.main(test)
