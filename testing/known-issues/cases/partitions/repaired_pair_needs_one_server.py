"""If a job fills the pool during a repair, one silent server then makes pairs unreadable, though no copy is lacking.

Promise: a parcel with two copies outlives any one server, and "can be read meanwhile, under the same reference"
(promise 7). A `lacking_a_copy` of 0 means that no copy is missing (docs/parcels.md).

Symptom: pairs lie on servers 0 and 1. Server 0 dies and is removed, and the wardens restore all its copies on server 2.
Just then a job takes the rest of server 2's pages. Half a minute later no copy is lacking. Then server 1 alone is
paused. The pairs give `Busy(Unreachable)` for as long as that lasts, although server 2 has them and answers. With
`--remove`, server 1 dies and is removed too, and they still give `Busy`.

Cause: the copier leaves some pages for the index (crates/control/src/leader/mover/moved_parts.rs, `reserve`), but gives
them back to the ring before the index is written, so any client can take them. A repair's index needs only one rack
(mover/round.rs, `is_stored`), which may be that of the pairs' other copies. The group counts as mended all the same.
mover/fallback.rs assumes that this cannot be: "An index lies on one server alone if the others were full. They then
got no moved parts either".

So that the job always wins that race, the two following wardens stall for half a second, as on a slow disk.
`--control` keeps that stall, but the job takes no pages.
"""

import signal
import sys
import threading
import time

from _pool import CONTROL, Pool, SetUp, main

COUNT, SIZE = 40, 200000
HOG = """
class Page(ctypes.Structure):
    _fields_ = [(name, ctypes.c_uint32) for name in ("server", "index", "lease", "entry", "serial")]
    __hash__ = object.__hash__
lib, own, held = ctypes.CDLL(os.environ["KEELRING_PREFIX"] + "/lib/libkeelring.so"), ctypes.c_void_p(), []
assert lib.keelring_connect(os.environ["KEELRING_POOL"].encode(), None, ctypes.byref(own)) == 0
def take(seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        pages, got = (Page * 256)(), ctypes.c_size_t()
        if lib.keelring_grab_up_to(own, ctypes.c_uint64(60000), pages, ctypes.c_size_t(256), ctypes.byref(got)):
            time.sleep(0.005)
        else:
            held.extend(pages[: got.value])
def give(server, count):
    some = [it for it in held if it.server == server][:count]
    held[:] = set(held) - set(some)
    for page in some:
        assert lib.keelring_return(page) == 0
    assert lib.keelring_flush(own, ctypes.c_uint64(5000000)) == 0
"""
LOOK = f"""
def look():
    got = c.read_parcels([(it, 0, {SIZE}) for it in refs], return_exceptions=True, timeout=10)
    return [repr(it)[:120] for i, it in enumerate(got) if it != b"%{SIZE}d" % i]
"""


def trial() -> tuple[bool, str]:
    pool = Pool(servers=4, size="48MiB")
    for server in 2, 3:
        pool.must("server", "drain", server)
    writer, job = pool.client("c0"), pool.client("c2")
    writer("g = c.join_group('pairs', keep=3600)")
    refs = writer(f"[str(g.put(b'%{SIZE}d' % i, copies=2)) for i in range({COUNT})]")
    writer("c.close()"), job("c.close()")
    for node in "n2", "n3":
        pool.must("server", "add", pool.address(node))
    # Another job holds all other pages, except some on servers 1 and 2.
    job(HOG), job("take(5)"), job("give(1, 3000)"), job("give(2, 2200)")
    time.sleep(3)
    followers = [it for it in pool.wardens if "follows" in pool.run("health", "--warden", pool.address(it))[1]]

    def received():
        line = next(it for it in open(f"/proc/{pool.procs['n2'].pid}/net/dev") if "eth0" in it)
        return int(line.split(":")[1].split()[0])

    def fill_during_the_repair(since):
        end = time.monotonic() + 40
        while received() < since + COUNT * SIZE // 4 and time.monotonic() < end:
            time.sleep(0.0005)
        [pool.procs[it].send_signal(signal.SIGSTOP) for it in followers]
        job("time.sleep(0.5)" if CONTROL else "time.sleep(0.15), take(0.3), give(1, 1000)")
        [pool.procs[it].send_signal(signal.SIGCONT) for it in followers]

    pool.kill("n0"), pool.run("server", "drain", 0)
    filling = threading.Thread(target=fill_during_the_repair, args=[received()])
    filling.start()
    pool.run("server", "remove", 0, "--force", "--stopped")
    filling.join()
    if not CONTROL:
        job("take(3)"), job("give(1, 1000)")
    time.sleep(30)
    status = pool.status()
    print("free pages:", {it["server"]: it.get("free") for it in status["servers"]})
    print([(it["name"], it["lacking_a_copy"], it["servers"]) for it in status["groups"]], flush=True)
    if len(status["servers"]) != 3 or any(it["lacking_a_copy"] for it in status["groups"]):
        raise SetUp("the repair has not ended")
    reader = pool.client("c1")
    reader(f"refs = list(map(Ref, {refs}))"), reader(LOOK)
    if reader("look()"):
        raise SetUp("the pairs cannot be read before the failure")

    if "--remove" in sys.argv:
        pool.kill("n1")
        pool.run("server", "drain", 1), pool.must("server", "remove", 1, "--force", "--stopped")
    else:
        pool.procs["n1"].send_signal(signal.SIGSTOP)
    time.sleep(20)
    failed = reader("look()")
    print(set(failed))
    state = "dead and removed" if "--remove" in sys.argv else "paused"
    return (
        failed,
        f"No copy was lacking. With one of three servers {state}, {len(failed)} of {COUNT} pairs could not be read.",
    )


main(trial)
