"""Promise: a node on a wrong region that is stopped within four leases costs no page.

Symptom: at set-up, the operator formats the pool before the volumes are mounted, notices, mounts them and formats again.
The first regions stay hidden under the mount points. Later one node runs for 3 s before its volume is mounted. With the
volume back and intact, its holders have lost their pages, and its groups are `PartlyLost`.

Cause: `is_successor` in admin/leader/tending.rs, and `Driver::open` in client/driver/mod.rs, take another founding at
the same path for proof that the memory is gone ("its very file").

--control deletes the first regions. --replaced hides a region of the same founding instead: the wardens formatted it
after a reboot with a late volume, and the operator then mounted and formatted the volume. The node then runs for 22 s.
--write puts parcels meanwhile, and --all makes every volume late. Run it in a mount namespace of its own.
"""
from _volumes import *

def test():
    import keelring
    replaced = "--replaced" in sys.argv
    pool, flags = Volumes(3, start=False), ()
    if replaced:
        flags = "--ends-with-pod", pool.dir / "boot"
        flags[1].write_text("one")
        for it in range(3):
            pool.mount(it), pool.start_node(it, *flags)
        pool.found(), time.sleep(2)
        pool.stop(pool.nodes[0]), pool.region(0).unlink(), pool.unmount(0), flags[1].write_text("two")
        pool.start_node(0, *flags)
        assert sleep_until(lambda: "formatted again" in pool.log("warden0"), 40)
        time.sleep(2), pool.stop(pool.nodes[0], TERM)
        if CONTROL:
            pool.region(0).unlink()
        pool.mount(0), pool.start_node(0, *flags), pool.must("format", "--server", 0)
        time.sleep(2)
    else:
        for it in range(3):
            pool.start_node(it)
        pool.found(0)
        for it in range(3):
            pool.stop(pool.nodes[it], TERM)
            if CONTROL:
                pool.region(it).unlink()
            pool.mount(it), pool.start_node(it)
        pool.found()
    client, holder = keelring.Client(pool.file, timeout=10), keelring.Client(pool.file, timeout=10)
    made = fill(group := client.join_group("job", keep=600, timeout=20), range(3))
    pages, data = holder.grab(17000), os.urandom(4096) * 17000
    pages.write(data)
    assert pool.run("doctor")[0] == 0, pool.run("doctor")

    late, sealed = range(3 if "--all" in sys.argv else 1), len(made)
    for it in late:
        pool.stop(pool.nodes[it], TERM), pool.unmount(it), pool.start_node(it, *flags)
    time.sleep(22 if replaced else 12 if "--long" in sys.argv else 3)
    if "--write" in sys.argv:
        def write():
            with keelring.Client(pool.file, timeout=5) as writer:
                later = writer.join_group("later", keep=600)
                for _ in range(300):
                    if not isinstance(ref := attempt(later.put, b"x" * 9000, one_server=True), Exception):
                        made[ref] = b"x" * 9000
        attempt(write)
    for it in late:
        pool.stop(pool.nodes[it], TERM), pool.mount(it), pool.start_node(it, *flags)
    time.sleep(4)
    seen, held = read_all(keelring.Client(pool.file, timeout=10), made, 15), read_pages(pages, data)
    print(pool.log("warden0")[-1200:])
    listed = attempt(lambda: len(keelring.Client(pool.file, timeout=10).join_group("job", keep=600).parcels()))
    return listed != sealed or set(seen) != {"whole"} or held != "whole", f"with the volume back, the parcels are {seen}, a holder's pages are {held}, and a new client's list gives {show(listed)}"

main(test)
