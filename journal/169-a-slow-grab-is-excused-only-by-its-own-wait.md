# A slow grab is excused only by its own wait for a core

**Status:** stands. The code is `testing/lab/src/agent/run_queue.rs`.

## The problem

With 48 threads that never sleep on four cores, some grabs took over 105 ms. A thread there waits tens of milliseconds each time that it is preempted, so the report
could not say whose fault a slow grab was. Such a thread also waits for most of its life, so any excuse that counts waits outside the call excuses everything.

## The choice

The kernel counts each thread's time on the run queue. Reading that count around every call would cost more than the calls. So a worker reads it after a slow call, and before
a call only if it has been awake for 2 ms since its last reading. All of the time that it was awake outside the call is taken off the excuse (f73b0a8).

## The result

`busy` through C, on a quiet machine, had 60 grabs of over 105 ms in 5 s, and the longest took 126 ms. Each was explained by its thread's wait, and none was `hung`.
In three runs of `scripts/c-bench crowded`, no thread left its core of its own accord.

The test `no_grab_hangs_beside_48_threads_that_never_sleep` runs that load through Rust and through C. It fails if one grab in 20,000 is made to sleep for 200 ms.
The simulator has no scheduler, so this has no planted bug.
