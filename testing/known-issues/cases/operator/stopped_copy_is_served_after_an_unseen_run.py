"""The changelog: a node refuses "any copy from before its last start".

Symptom: a node is stopped in good order, and its files are copied. While the warden is down, it runs in another IPC
namespace with a truthful --assume-current, and a job goes on. The files are copied back with `cp`, and the node starts
as at first, with no flag. The warden confirms it. A freed parcel is read, and a confirmed one is not listed.

Cause: `has_missed_a_start` in node/src/region/stops.rs sees that the token is another, and ignores that proof if the
label names a stop. The receipt is another too. The wardens are asked, and have missed the run.

--control keeps the warden running. --original keeps it running too, serves a copy at another path in the other
namespace, and then starts the untouched original: no doubt is raised, although the warden has seen the later run.
"""
from _volumes import *

def test():
    import keelring
    original = "--original" in sys.argv
    pool = Pool(1, size="32MiB")
    client = keelring.Client(pool.file, timeout=10)
    group = client.join_group("job", keep=600)
    first = group.put(b"first", key=b"first")
    time.sleep(2)
    if is_down := not (CONTROL or original):
        pool.stop(pool.wardens[0], TERM)
    pool.stop(pool.nodes[0], TERM)
    backup = {path: path.read_bytes() for path in pool.dir.glob("region0*")}
    if original:
        sh("cp", "-a", pool.region(0), pool.dir / "copy")
    pool.start_node(0, "--assume-current", prefix=() if original and CONTROL else ("unshare", "--ipc"), region=pool.dir / "copy" if original else None)
    time.sleep(2)
    group.put(b"second", key=b"second")
    client.free_parcels(first)
    attempt(client.close)
    pool.stop(pool.nodes[0], TERM)
    if not original:
        for path, data in backup.items():
            path.write_bytes(data)
    if not pool.start_node(0, may_refuse=True):
        return False, "the node refused the old region"
    if is_down:
        pool.start_warden(0)
    time.sleep(6)
    try:
        client = keelring.Client(pool.file, timeout=8)
        keys = [key for key, _ in client.join_group("job", keep=600).parcels()]
        freed = client.read_parcel(first)
    except keelring.KeelringError as error:
        return False, f"the old region was refused: {error}"
    return True, f"the list is {keys} and not [b'second'], and the freed parcel reads {freed}; doctor exits with {pool.run('doctor')[0]}"

main(test)
