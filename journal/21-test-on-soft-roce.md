# Test on Soft-RoCE, in a guest whose clock counts instructions

**Status:** adopted, in `cb0ee30` and `677d8f1`. The Soft-RoCE tests stand. The transport that [the smaller choices](#smaller-choices) describe has since been rebuilt
(decisions [69](69-driver-calls-leave-the-threads-that-keep-time.md) and [70](70-a-reset-is-an-error-not-an-abort.md)). [Decision 03](03-the-node-ends-silent-sessions.md) has what these tests taught about the keep-alive.

## The problem

Everything else was built against our own emulator, which does what we believe a NIC does. The point
of this work was to let somebody else's implementation disagree. There is no hardware here, so that
is Linux 6.1's Soft-RoCE in a QEMU guest. Its figures say what happens, never how fast. All come from
`scripts/soft-roce`, whose logs are in `target/soft-roce/logs`.

## The options

The checker's limits are times, and the tests must pass on two busy cores. One run each of
`ib_atomic_lat -n 200` over a cable of 200 us each way, and then of `sleep 20` and a shell loop:

| QEMU | typical | worst | whole job, on the host |
|---|---|---|---|
| 4 processors, real time | 659 us | 7,379 us | 43 s |
| 1 processor, `-icount shift=0,sleep=on` | 423 us | 427 us | 51 s |
| 1 processor, `-icount shift=0,sleep=off` | 423 us | 432 us | 28 s |
| 2 processors, `-icount shift=1,sleep=off` | | | not done after 100 s |

## The choice

We took the third: time is instructions, and idle time is skipped. All checks then passed on a host
with a load average of 206. Two things follow. The guest must never wait for the host: with its files
on a 9p share, the clock showed 30 s too many, so everything is now in the initramfs. And it has one
processor, so its device never races with itself; checks run in separate guests instead. A simpler
emulated processor and fewer kernel safeguards saved 7% of a run's time, and were left out.

## Wrong guesses

**A wrong guess:** that delay alone would expose a missing fence. On a clean cable the WRITE overtook
in 0 of 100 tries. It takes loss, so the `fleet` check runs with loss, and the fence test fails if the
cable stops showing the unfenced case.

## What real verbs did differently

The conformance suite passed on its first complete run, and so did the allocator, unchanged. The
differences showed only when the cable was damaged or the node stopped.

| On Soft-RoCE | In the emulator | What changed |
|---|---|---|
| A READ whose reply is lost **reads again**, after whatever was posted behind it. With 10% of replies lost, an unfenced WRITE overtook the READ in 9 and in 14 of 100 tries. With a fence, in 0. | Strict order. Fences were not even sent, so a missing one could never show. | The wire carries fences, and every seventh batch reads as late as they allow. The simulator's verbs overtake too. |
| With packets lost both ways, a CAS behind a WRITE can **succeed without its reply**, and leave its buffer as it was. A client then took a commit that had won for lost, and pages were doubled. | A reply, or an error. | Each buffer is marked before it is posted. A mark that survives breaks the session, and the resume learns the truth ([the review](runs/changed-tests.md)). |
| One lost packet stalls a queue for 134 ms. A cut gives `RETRY_EXC_ERR` after 0.945 s, the same whether or not the verb ran. | Silence for 1 s. | Near enough for the emulator. The simulator got the stall. |
| A WRITE that the network holds back lands after the same client's next session has begun, unless the node has destroyed the old queue pair. | The same. | Nothing; a test now shows both sides. |
| A stopped node serves its old sessions for ever, and greets nobody. | A stopped node does nothing. | The simulator has such a node. The bench does not count it as an outage. |
| The node cannot put a timestamp on a reply, or check a deadline before a verb. | Both, on every batch. | Timestamps go by TCP, up to 100 ms old, and sessions end up to 50 ms early. The interface's text and the simulator allow for that. |
| The device checks verb by verb, so half a bad batch could run. | The whole batch is refused. | The RDMA client checks before it posts. |
| All of the region is pinned. | The region is sparse. | Nothing; it is why the guest's pools are small. |

An FAA ran exactly once each of 2,000 times, with 5% of requests duplicated and 2% of replies lost.

## Smaller choices

- **The binding is `sideway`.** Of the maintained ones, only it had atomics in a release. It needs
  cmake and libclang to build, so it sits behind a cargo feature; it loads libibverbs at run time, so
  one binary serves both transports. Its plain queue pairs allocate on each post, but every driver has
  them, and a post moves a whole batch of pages.
- **TCP instead of the RDMA connection manager.** The key proof, the greeting and the replacing of
  sessions are then the very code of the TCP transport, and the keep-alive needs no receive queue.
- **64 buffers of 4 KiB a queue**, with long verbs cut into pieces. Room for the largest batch would
  pin 8 MiB a server, which is all that a user may pin by default.
- **Completions wake the background thread** through the channel's descriptor. Polling would save a
  wake-up, and cost a core on every client. Not measured: the guest cannot tell.
