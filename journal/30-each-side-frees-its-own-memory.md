# Each block of memory is freed by the thread that made it

**Status:** superseded. Workers now allocate nothing (decision [40](40-one-cache-with-no-state-in-the-workers.md)), and
[decision 76](76-heap-headroom-for-the-background-thread.md) deals with the kernel's lock behind `malloc`.

## The problem

On saturated cores, a few clients lost their leases with no fault in force. That breaks promise 2. We had
written it down as a limit: "background threads starve".

**How we knew.** A throw-away task in the background thread slept for 0.4 s at a time, and logged the kernel's account
of each sleep that took over a second. From outside we sampled where those threads were waiting.

    taskset -c 0-7 keelring bench workloads/wide.toml --seconds 15 --set clients.count=900 \
        --set load.pages_per_s=9000000 --set pool.pages_per_server=16777216

| One run each | Gaps over 1 s | The longest | Of that, waiting for a core | Samples in a futex | `evicted` |
|---|---|---|---|---|---|
| Before | 55 | 19.5 s | 0.14 s | 841 of 109,000 | 1 |
| After | 7 | 1.3 s | 1.3 s | 0 of 41,000 | 0 |

The thread was not waiting for a core but for a lock, and we have none. `malloc` has. The background thread freed the
chunks of the workers' chutes, and to free a block, glibc locks the arena that it came from. A worker that lost its core
inside `malloc` held that lock until it ran again, which at nice 19 took many seconds. Reads and writes of pages passed
blocks in both directions too.

## The options

The first two options were compared only on paper.

| Option | |
|---|---|
| Another allocator, such as mimalloc | A library cannot choose for its host, and in the benchmark it would hide the fault from us only. |
| Renew leases from a second thread that never allocates | The lease word is both lease and commit point, so two threads would have to share it. |
| **Each block is freed by the side that made it** | A worker reuses its own spent chunks, so steady returns no longer allocate. A transfer goes to the background thread and comes back, and a read is copied once more. |

## The choice

We took the last option.
A test tags every block, and counts those that cross: 333 before, and none now.

**What is left.** With more than 8 threads a core, glibc makes threads share arenas, and the background thread may share
with a worker. [Operations](../docs/operations.md) says how to prevent that. The same goes for a logger that takes a lock.
After a bulk return, a worker keeps its spent chunks until it next fills one.

## Wrong guesses

We believed that the background threads were starved of processors. But those threads ran at nice -5, among workers at nice 19, and should not starve.
