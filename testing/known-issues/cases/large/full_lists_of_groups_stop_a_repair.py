"""Promise 7: a pair's second copy is back within 60 s while there is room, so it outlives a later loss too.

Trigger: Drains have filled the places of three small servers with groups whose parcels are freed since. One of a
pair's servers dies, and later the other.

See journal/bug-empty-shares-stopped-a-repair.md. `--control` closes the old groups before the first loss.
"""

import time

import _pool
from _pool import Job, Pool, now, say

CLIENT = """
client, old = keelring.Client(pool), []
def fill(count):
    groups = [client.join_group(f"old-{len(old) + i}", keep=3600) for i in range(count)]
    old.extend(groups)
    return [str(it.put(b"x")) for it in groups]
def free(references): client.free_parcels(*map(keelring.ParcelRef, references))
"""


def test(control: bool) -> tuple[bool, str]:
    pool = Pool(4, 1, lambda i: "96MiB" if i == 3 else "6MiB", ("--seats", 16))
    job = Job(pool, "c", CLIENT)

    def group():
        return next(it for it in pool.status()["groups"] if it["name"] == "pair")

    pool.must("server", "drain", 3)
    time.sleep(2)
    job("(pair := (kept := client.join_group('pair')).put(b'precious', copies=2)).server")
    homes, stalled = group()["servers"], 0
    for _ in range(6):
        pool.until("server", "add", pool.address(3))
        time.sleep(2)
        references = job("fill(500)")
        pool.must("server", "drain", 3)
        # The drain stands still once the small servers have no place left.
        is_full = pool.run("server", "remove", 3, "--wait-s", 12)[0] != 0
        job(f"free({references})")
        pool.must("server", "remove", 3, "--wait-s", 30)
        say(f"{job('len(old)')} old groups, whose parcels are all freed")
        if (stalled := stalled + is_full) > 1:
            break
        pool.kill("n3")
        pool.wipe("n3")
        pool.start("n3")
    if control:
        job("[it.close() for it in old]")
    time.sleep(3)
    space = job("client.space()")
    pool.kill(f"n{homes[0]}")
    began = now()
    time.sleep(15)
    while group()["lacking_a_copy"] and now() < began + 70:
        time.sleep(2)
    waited, lacking = now() - began, group()["lacking_a_copy"]
    pool.kill(f"n{homes[1]}")
    outcome = job.attempt("client.read_parcel(pair, timeout=8).decode()")
    return outcome != ["ok", "precious"], (
        f"with {space['free']} of {space['pages']} pages free, {lacking} parcel lacked a copy after "
        f"{waited:.0f} s, and after a second server's death the read gave {outcome}"
    )


_pool.main(test)
