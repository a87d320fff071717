# 643. A false leak, a large stack and uninitialised bytes

Each of these had been patched or noted without a proof.

## The leak check overlooked running threads

LeakSanitizer once reported all that the tests' relays held, and we suppressed it. The guess was that threads' ids had been reused. A program of a dozen lines confirms that.
It starts and joins threads, and leaves the last one parked with a vector on its stack.

| The parked thread | Reported |
|---|---|
| has a fresh id | nothing |
| has the id of a thread that has ended, which took 25,851 threads on a busy machine | the vector, and the same `__cxa_thread_atexit_impl` as the tests had |
| is sought in a new PID namespace | no id came twice in 40,000 threads |

The machine has 32,768 ids for all its processes. So `scripts/sanitize` now runs each program in a PID namespace, and suppresses nothing.
The suppression had hidden real leaks under the relays, and had protected no other lasting thread. Ending the relays' threads would not have done so either.

Of two whole runs, neither reported a leak. In the first, the test of 1,500 writers got `Unreachable`, while the machine was otherwise full. [That test was wrong](runs/second-reading-of-the-final-changes.md#the-failures).
By itself the test passed 8 runs of 8 with the namespace, and 8 of 8 without.

## An unoptimised `LocalPool` crashed

We had given the warden's threads 16 MiB without checking the cause. These are the touched parts of the stacks, from `/proc/self/smaps`, after a join, a put and a format.

| Thread | Release | Unoptimised |
|---|---|---|
| The warden's Raft | 1,420 KiB | 3,628 KiB |
| The deepest of those with the default 2 MiB | not measured | 1,264 KiB |

So the default stack did overflow. The cause is no recursion, but futures of up to about 280 KiB that are copied as they are wrapped. The frame of `host::spawn` alone has 1,684 KiB.
The larger stack stays, since untouched pages cost nothing. All 113 Python tests pass on an unoptimised build.

## Python read into uninitialised bytes

Rust allows no `&mut [u8]` of such bytes, even if nothing reads them.

| Option | Verdict |
|---|---|
| Take `MaybeUninit` through the library | Every reading call would need a twin. |
| Clear the bytes with the GIL released | A huge read would touch all its memory before it could fail or be interrupted. |
| **Call `bytes(n)`, which uses `calloc`** | Chosen. It took 0.2 us for 4 KiB, 5 us for 512 KiB and 0.2 ms for 16 MiB. For 1 GiB it took 20 us, since the kernel's pages are clear already. |
