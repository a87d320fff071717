"""Promise: a node with an old disk catches up before it answers. Promise 7: a drain loses no parcel.

Symptom: server 0 of two is drained, and its machine then reboots. The lone warden comes back on an old disk, while server 1,
which has every parcel and the newest map, is paused for 5 s. The warden adopts its old map without having read any server's,
overwrites server 1's, and frees every moved parcel.
With --unconfirmed, server 1 is not paused, but waits for confirmation after a second stop, and then gets the advised
--assume-current; that variant holds. With --three, there are three servers, of which two are drained and reboot.

Cause: `Leader::awaited` (crates/protocol/src/admin/leader/mod.rs) counts only silent servers when `intact` is empty,
so it is laxer when it has read no map than when it has read one.

--control uses the same old disk and reboot, but lets the last server answer.
"""
import keelring
from _pool import *


def test():
    count, unconfirmed = 2 + ("--three" in sys.argv), "--unconfirmed" in sys.argv and not CONTROL
    pool, last = Pool(count, size="32MiB", start=False), count - 1

    def start(node, *flags, boot="1"):
        (pod := pool.dir / f"pod{node}").write_text(boot)
        pool.start_node(node, *flags, prefix=("env", f"KEELRING_ENDS_WITH_POD={pod}"))

    def restart_in_doubt():
        pool.stop(pool.nodes[last], signal.SIGTERM)
        time.sleep(0.05)
        os.chmod(f"{pool.region(last)}.stop", 0o600)
        start(last)

    for node in range(count):
        start(node)
    pool.must("format", "--seats", 64)
    pool.start_warden(0)
    pool.await_wardens(1)
    with keelring.Client(str(pool.file), timeout=10) as client:
        group = client.join_group("job", keep=600)
        made = {key: group.put(content(key, 5000), key=key, one_server=True) for key in (b"%d" % it for it in range(60))}
    time.sleep(2)
    slots = lambda: [it.get("parcel_slots_used") for it in pool.status()["servers"]]
    if not any(slots()[:last]):
        raise RuntimeError("nothing to move")
    disk = pool.dir / "warden0"
    pool.wardens[0].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    shutil.copytree(disk, f"{disk}.old", ignore=lambda at, names: [it for it in names if not os.path.isfile(f"{at}/{it}")])
    pool.wardens[0].send_signal(signal.SIGCONT)
    for node in range(last):
        pool.run("server", "drain", node)
    if not sleep_until(lambda: not any(slots()[:last]), 40):
        raise RuntimeError("the drain did not end")
    time.sleep(3)
    before = slots()
    if unconfirmed:
        restart_in_doubt()  # The running warden confirms this one.
        time.sleep(5)
    pool.stop(pool.wardens[0])
    shutil.rmtree(disk)
    os.rename(f"{disk}.old", disk)
    for node in range(last):
        pool.stop(pool.nodes[node])
        pool.wipe(node)
        start(node, boot="2")
    if unconfirmed:
        restart_in_doubt()
    elif not CONTROL:
        pool.nodes[last].send_signal(signal.SIGSTOP)
    pool.start_warden(0)
    time.sleep(5)
    pool.nodes[last].send_signal(signal.SIGCONT)
    if unconfirmed:
        pool.stop(pool.nodes[last], signal.SIGTERM)
        start(last, "--assume-current")
    time.sleep(35)
    print(pool.log("warden0"))
    whole, lost = 0, []
    with keelring.Client(str(pool.file), timeout=1) as client:
        for key, reference in made.items():
            try:
                whole += client.read_parcel(reference) == content(key, 5000)
            except keelring.BusyError:
                pass
            except keelring.KeelringError as error:
                lost.append(error)
    return lost, f"{whole} of 60 parcels are whole, and {len(lost)} are lost {lost[:1]}; the tables had {before} parts, and have {slots()}"


main(test)
