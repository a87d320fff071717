# Emulate the NIC over TCP, on a few threads that never nap

**Status:** adopted, in `1b6db41`. The allocator's verbs still travel this way. Page contents have since moved to channels of their own (decision [63](63-the-caller-moves-its-own-bytes.md)), and decisions [55](55-the-wrong-region.md) and [57](57-strangers-at-the-ports.md) extend the checks on regions and on peers.

## The problem

We had no RDMA hardware, so a process must play the NIC.
Thousands of processes each talk to four servers, so the emulation's CPU for each
round trip decides how large a fleet one machine can hold.

## The options

All figures here were taken on a shared 32-core virtual machine while others were using it (load
average 4 to 190). They show proportions, not limits.

`keelring bench workloads/tidewell.toml --seconds 8 --set clients.count=320 --set clients.threads=4
--set load.pages_per_s=6e6 --set pool.pages_per_server=8000000 --set warm_up_s=2`, three runs of each,
interleaved. A dash is a run that fell short of the load: 2.1 to 5.0 M of 6 M pages/s.

| Threads a node | Nap | Cores in all four nodes |
|---|---|---|
| 1 | | 1.7, -, - |
| 2 | | 2.3, 2.4, 2.4 |
| 4 | | 2.3, 2.4, -; and later -, 2.2, 2.2 |
| 4 | 500 us | -, 2.1, 2.4 |
| 2 | 250 us | -, 2.0, 1.8 |
| 2 | 500 us | -, 2.1, 1.8 |

## The choice

Most dashes came when the machine's other users were busiest. But with one thread, the two short runs
used *more* CPU (16 and 18 cores in all, against 10), so a node that falls behind makes its clients work
harder. The default is therefore at least two threads, and one for every eight cores.

The nap was interrupt moderation, as a five-line experiment: a worker slept out the rest of a fixed
period before it looked at its sockets again. With two threads it saved about 0.3 of the fleet's 10
cores, near the noise, and it adds its length to every round trip that a caller waits for. Not kept.

## Wrong guesses

**A wrong guess:** that system calls and copies are what costs. Size makes no difference, and the same
calls cost 3.5 times as much when each end has to be woken on another core. In a node under a
320-client benchmark, `perf stat` counted 16,579 reads, 16,576 writes, 11,536 `epoll_wait`s and 4 timer
calls in a second. Of its time, 46% went to waking and being woken, and 11% to our own code. So the
way to spend less is to make fewer round trips, and to post to all servers in the same turn.

## What a round trip costs

**What was built.** One write and one read on each side. Batches posted in one executor turn leave in
one `sendmsg`, straight from their payloads. Challenges ride on replies and echoes on requests. The
silence timer is replaced a few times a second, before it is due, so it never fires on a healthy
link. The node's epoll is level-triggered, which saves the read that ends in `EAGAIN`. The data
socket is opened on first use, and all of a thread's sockets share one read buffer.

`cargo run --release -p keelring-memnode --example round_trips -- CLIENTS PAUSE_MS [BYTES]`, with a
4 KiB WRITE, a CAS and a 4 KiB READ in each round trip:

| Run | Round trips/s | p50 | CPU for each, client + node |
|---|---|---|---|
| `1 0`, pinned to one core with `taskset` | 35,305 | 28 us | 14 + 15 us |
| `1 0` | 7,546 | 101 us | 50 + 50 us |
| `1 0 8` (8 bytes instead of 4 KiB) | 7,425 | 105 us | 48 + 48 us |
| `8 0` | 67,525 | 94 us | 37 + 32 us |
| `640 8` (includes the client's timed sleep), six runs | 49,000 to 62,000 | 0.3 to 2 ms | 108 to 174 + 43 to 50 us |

`strace -c` showed one thing that was ours to mend: posting from the executor's lease word future made two
`epoll_wait`s a round trip, and posting from a spawned task one. That was 6 to 9% of the client's CPU
in `640 8` (174 to 164 us, and 144 to 131).

## The NIC model

A request is stamped after it has been read, its atomics are booked on one counter for the whole node,
and it is executed and answered when they are done and the latency has passed. Idle time earns no
credit. Waits under 10 us are spun (about 5% of a node's CPU) and longer ones use a timerfd, so a queue
of atomics holds up no other connection. `keelring doctor` measures 1.76 to 1.84 M atomics/s against
the cap of 2 M, round trips included.

## No verb after the session's end

Checking the clock before each verb is not enough: a thread can be descheduled between the check and
the store for as long as it takes to give that page to somebody else. One lock around all execution
would close that gap and serialise the node. Instead each worker announces the deadline under which it
executes, and no batch starts while one whose deadline has passed is still running (`gate.rs`). That
costs about 1% of a node's CPU. Ending a predecessor takes that session's own lock, so it waits for at
most one batch.

## Vouching for a region

Serving an old state hands out pages twice, so a node must know the very memory that it last served.

- The boot id and the file's device, inode and time of birth catch a reboot and a copy.
- They miss `cp backup region`, which keeps the inode. Times of change do not help, because a killed
  node cannot record the last one.
- An extended attribute could hold a counter, but `cp -a` restores it too, and it takes a system call.
- So a mapped witness file beside the region counts changes, and so does the region. One that is
  behind its witness is wiped. That costs two atomics for each batch that writes.

Restoring both files in place, within one boot, defeats this. What is left then is the clients' own
check that their lease words never go backwards.

## What the tests found

- **A killed node's lock can outlive it.** A restart straight after `kill -9` and `wait` was once told
  that another node had the region. The lock belongs to the mapped file, and the likely holder was
  another test that was reading `/proc/*/cmdline`, which pins a dying process's mappings. A node now
  waits up to 2 s for its lock and its port.
- **Evicting a stranger did not free its descriptor** until the evicted task next ran, so a burst of
  connections still ran a node out of them for a moment. The acceptor now yields after each eviction.
- **Fuzzing found nothing.** `cargo +nightly fuzz run wire -- -max_total_time=150` made 2,738,939 runs,
  at commit bd35034. It checks that whatever a node accepts is in range and encodes to the same bytes,
  and that a client sees the same replies however they are cut up. A seeded version runs with the tests.

## Connecting

The kernel repeats a lost SYN after a second, which is the whole of the time in which a returning server
must be in use again. A dialer starts a fresh attempt every 250 ms and keeps the earlier ones, so a slow
link still connects. Its time limits count in steps, so that a pause of the client uses up only one.
