"""Promise (docs/promises.md, keelring.h, `join_group` in Rust and Python): a keep time is at least one lease.

Symptom: in a pool that was formatted with `--lease-s 30`, a writer puts a parcel with the default keep time and
exits. Its parcel is freed about 5 s later, and not after 30 s. No fault is needed.

Cause: crates/protocol/src/map/groups/change.rs:149 raises the keep time to the constant `LEASE` of 4 s, and not to
the pool's lease.

Control: the writer asks for 30 s itself.
"""

from _pool import *


def trial(control):
    pool = Pool(2, size="512MiB", flags=("--lease-s", 30))
    reader = pool.client()
    with pool.client() as writer, writer.join_group("job", keep=30 if control else 0) as group:
        reference = group.put(b"precious", copies=2)
    left = time.monotonic()
    is_gone = until(lambda: isinstance(attempt(reader.read_parcel, reference), keelring.ParcelGoneError), 27)
    took = time.monotonic() - left
    return is_gone, f"with a lease of 30 s, the parcel is {'gone' if is_gone else 'whole'} {took:.1f} s after its last member left"


main(trial)
