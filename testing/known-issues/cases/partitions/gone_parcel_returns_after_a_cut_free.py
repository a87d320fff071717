"""A parcel that readers were told is `Gone` is back, for good, after its freer was cut off for a few seconds.

Promise: "A freed parcel never comes back" (promise 7). `Gone` means that the parcel was freed, that its group has
ended, or that its only copy was lost (docs/parcels.md), and Python says that trying again will not help.

Symptom: one client frees small parcels, and its link is cut for 5 s, which its lease survives. Its call fails with
`Busy`. Another client, which reaches every server, gets `ParcelGoneError` for some of the parcels, and its list of the
group lacks them. After the cut, the same client reads and lists those parcels again.

Cause: a parcel of one part and one copy gets no mark (crates/protocol/src/client/parcels/trees.rs, `needs_mark`). Its
free begins with a claim, FULL to TAKING, which is undone if the commit does not follow (lease/resume.rs, `withdraw`).
But a reader takes a claimed slot for a freed parcel (parcels/remote.rs, `is_whole`, and lookup.rs, `conclude`), and a
list leaves it out (parcels/groups/listing.rs, `list_roots`).

The cut must fall between the claim and the commit, so the script tries up to 14 times. `--control` makes no cut.
"""

import time

from _pool import CONTROL, Pool, main

COUNT = 1500
LOOK = """
def look():
    got = c.read_parcels([(it, 0, 100) for it in refs], return_exceptions=True, timeout=5)
    listed = {str(ref) for _, ref in g.parcels()}
    says = lambda i, it: "read" if it == b"%100d" % i else type(it).__name__
    return [[says(i, it), str(refs[i]) in listed] for i, it in enumerate(got)]
"""


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3)
    freer, reader = pool.client("c0"), pool.client("c1")
    reader("g = c.join_group('job', keep=600)"), reader(LOOK)
    # A rule that lets so many bytes pass and then drops the rest makes the cut fall into the call.
    for attempt in range(3 if CONTROL else 14):
        reader(f"refs = g.put_many([b'%100d' % i for i in range({COUNT})])")
        freer(f"refs = list(map(Ref, {reader('list(map(str, refs))')}))")
        freer("c.read_parcels([(it, 0, 1) for it in refs]) and None")
        if not CONTROL:
            with pool.lock:
                pool.cuts[0] = f"ip saddr {pool.host('c0')[0]} quota over {30000 + 3700 * attempt} bytes drop"
                pool.apply()
        freed = freer.ask("c.free_parcels(*refs, timeout=2)")
        during = reader("look()")
        time.sleep(3)
        pool.heal(0)
        time.sleep(5)
        after = reader("look()")
        gone = [i for i, it in enumerate(during) if it[0] == "ParcelGoneError"]
        back = [i for i in gone if after[i][0] == "read"]
        print(
            f"The free gave {freed['r']}. {len(gone)} parcels were gone, and {len(back)} of those are back.", flush=True
        )
        if back:
            time.sleep(15)
            later = reader("look()")
            stay = sum(later[i] == ["read", True] for i in back)
            unlisted = sum(not during[i][1] for i in back)
            return True, (
                f"{len(back)} parcels gave ParcelGoneError, and a list lacked {unlisted} of them. After the cut the "
                f"same client read them again, and 15 s later it still read and listed {stay}."
            )
        reader("c.free_parcels(*refs)")
    return False, "No parcel came back after it was reported gone."


main(trial)
