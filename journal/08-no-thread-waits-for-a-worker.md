# No thread waits for a worker

**Status:** the rule, the reserve, the eventfd and the 8-byte `Page` stand. A shared return set has replaced the queue for each thread (decision [40](40-one-cache-with-no-state-in-the-workers.md)), and transfers no longer pass through the background thread (decision [63](63-the-caller-moves-its-own-bytes.md)). This entry describes `7b1476d`.

## The problem

A worker may be descheduled at any instruction, and with 30,720 threads on 32 cores
some always are. It must not hold up its 47 siblings or the background thread. And a client may use
only 16 bytes for each page held, the caller's own handle included.

## The options, and the choice

The options that were ruled out were compared only on paper, so they have no figures.

| Part | Ruled out | Why | Chosen |
|---|---|---|---|
| Reserve | `crossbeam`'s `ArrayQueue`, or a mutex | Both let a stalled thread block others: it is the ring's crash hole again, in local memory. | One producer; consumers copy first and then claim with one CAS, a whole batch at a time. |
| Returns | `SegQueue`, `std::sync::mpsc` | The consumer waits for a producer that has claimed a cell. | A queue for each thread. A push is two stores. |
| Returns | a bounded queue for each thread that spills to a shared list | A worker that stalls while spilling hides pages that it returned earlier, and a sibling's `flush` would miss them. | The queue grows by chunks instead. |
| Waking the thread | the runtime's waker | It takes a lock. | An eventfd. |
| `Page` | an `Arc` and an index: 16 bytes | The whole budget, and a contended counter on each grab and drop. | 8 bytes: an index and a lease id, which finds its client in a table. |

A page carries its lease's id, so after a lost lease the old pages need no hunting down: each is refused
when it is next used, and ignored when it is dropped.

Page reads and writes also go through the background thread, on a second queue. That costs two wake-ups
for each call, which batches amortise. In return the check of the lease and the posting of the WRITE are
one step on one thread, in code that the simulator runs.

## Wrong guesses

We thought that having no lock of our own was enough. The queues' memory came from `malloc`, which has locks
([decision 30](30-each-side-frees-its-own-memory.md)). Behind `malloc` lies the kernel's lock on the address space
([decision 76](76-heap-headroom-for-the-background-thread.md)).
