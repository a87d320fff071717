"""Several scratch starts in a full pool still keep a neighbour from stopping.

Promise: a stop unmounts its directory and exits with 0 (docs/scratch.md).
Symptom: another client has filled the pool. Each start in the same parent directory keeps the parent's lock for 20 s.
The stop waits for them, and if it loses three races it exits with 1 after 60 s and leaves two dead mounts.
Cause: the lock is still held while mkfs waits for the pool, and `take_turn` (scratch/mounts.rs) has no queue.
The control leaves the pool with room.
"""
from _pool import *
from _scratch import *

def test():
    import keelring
    with Pool(1) as pool, scratches(pool) as start, keelring.Client(pool.file) as other:
        first, held = start("first", "--size", "64MiB"), []
        for size in [] if CONTROL else [4096, 256, 16, 1]:
            with contextlib.suppress(keelring.KeelringError):
                while True:
                    held.append(other.grab(size, timeout=2))
        for number in range(8):
            start(f"next{number}", "--size", "64MiB", wait=False)
        time.sleep(2)
        began = time.time()
        first.terminate()
        code, took, left = first.wait(100), time.time() - began, mounts(first.path)
        return bool(code or left or took > 10), f"the stop took {took:.0f} s, exit {code}, mounts left {left}: {last(first)}"

main(test)
