"""An append that fails leaves its bytes in the overflow file, so the disk stays full and no later append fits.

Promise: an append that fails has appended nothing, and the stream can still be used.
Symptom: the pool is full, and the overflow may have 64 MiB (here by RLIMIT_FSIZE). An append of 100 MiB fails, rightly.
Appends of 1 MiB then fail too, for as long as the stream lives, although the stream has about 11 MiB on the disk.
Cause: `cut` (crates/keelring/src/data/stream/contents.rs:98-107) forgets the failed append's chunks, but the file only
grows (crates/keelring/src/data/stream/overflow.rs:62).
The control leaves the large append out.
"""

import resource
from _pool import CONTROL, MiB, Pool, main


def test():
    import keelring

    with Pool(1, "64MiB") as pool, keelring.Client(pool.file) as client:
        resource.setrlimit(resource.RLIMIT_FSIZE, (64 * MiB, 64 * MiB))
        stream = client.stream(overflow=pool.dir)
        stream.write(bytes(60 * MiB))
        if not CONTROL:
            try:
                stream.write(bytes(100 * MiB))
                raise RuntimeError("the large append has succeeded")
            except OSError:
                pass
        try:
            for count in range(10):
                stream.write(bytes(MiB))
        except OSError as error:
            return True, f"only {count} of 10 appends of 1 MiB succeeded: {error}"
        return False, "10 appends of 1 MiB succeeded"


main(test)
