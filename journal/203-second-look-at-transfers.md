# An independent attack on transfers, the store, leases and RDMA

**Status:** adopted. Three defects were fixed.

A reviewer who wrote none of this code read it in order to break it. The figures are from real processes on a busy machine, behind a relay.
The lease and RDMA code was only read, apart from the device tests. Nothing was found in either.

## What broke

| Defect | Cause | Before | After |
|---|---|---|---|
| One pause of 300 ms stops submitted writes for as long as the load lasts (500 a second, deadline 200 ms, round trip 5 ms). | The oldest write of a backlog is posted with no time left. It expires and costs the channel, and the next handshake leaves the same backlog. Every earlier test of a hiccup used reads. | 0 of 2,350 | 2,330 of 2,330 |
| The same stops 48 blocking writers on eight channels (pause 100 ms, deadline 25 ms). | The same, in the queue for a channel. | a tenth of the rate for 3 s | 91% in that second |
| A read fails as unreachable while its channel gets bytes every 170 ms, and the session is stalled for 0.6 s. | The prober looks every 40 ms. It missed that the server was heard and doubted again in between. The path now counts its doubts. | 22 of 40 fail | 0 of 40 |
| A stream on one server waits for a silent server that has stored none of its bytes. | The first attempt chose the server. The first stored chunk does now. | fails after 30 s | moves |

For a second after an expired write has cost a channel, a write that has waited away half of its spare time fails without leaving. Three other ways were compared only on paper.
Posting the newest write first still posts the oldest in the end. A late write that waits for its deadline keeps a channel from writes that have time.
Shedding at all times fails writes after a short pause that all of them would have survived.

The new suite `hiccups` catches both planted bugs. At first it missed the prober's, because **simulated channels brought keep-alive tokens**, which real channels do not.
That made the simulator kinder about silence than TCP is. The stream's bug is outside the simulator, and has a test on a real pool.

## What held

- Six threads put, streamed and compared 4,741 buffers through 24 pauses and restarts of three servers. No byte was wrong, no call failed, and no lease was lost.
- A put beside a paused server took 0.4 s for 60 MiB, and 1 s near the client's limit. After a lost lease, the first `put` reported the loss.
- By reading: every early failure drains a read or revokes a write before the caller has its buffer or its pages back.

## Left open

A fleet's reads after one pause (96 clients on four cores) failed their check once, before these fixes, on a busy machine. They recovered at once, and fell to a quarter of their rate four seconds later.
The check held after the fixes, which do not concern it. Other programs on the same cores are the suspect, but that was not shown.

## A lost lease that parcels did not report

A client that had lost its lease could read and list parcels on that server before it was told. The bytes were right, and the notice stayed for the next grab or `put`.
But promise 1 says that the client is told before *any* further call on that server succeeds. A test cut off eleven clients until their pages were taken back, and each then made another kind of call.
All eleven calls succeeded. Each call now looks for an unreported loss before it begins, and again before it succeeds. The second look is needed because a call that
begins during the cut waits until the next lease has begun. As with grabs, a loss on any server counts. Looking only at the call's own servers was rejected on paper: a read learns them only from the parcel's root.
The first version also reported the lease on a removed server, in place of `Gone`, and failed the test of removals. No call can succeed on such a server, so that loss still waits for a grab.
A seal of pages needs no look, because their grab came after the report. The engines hold no pages in a reader, and call again. The simulator and loom do not run these functions, so there is no planted bug.

## The changed tests

| Change | Verdict |
|---|---|
| The frozen writer's control accepted 1 to 64 spoiled pages. | Looser. It now demands exactly the pages of the list that had passed its check. |
| The test of registered memory ran only with the keep-alive. | It had lost a case. It now runs with and without. |
| Simulated TCP repeats a lost packet when a later one arrives. | Kinder, and right: Linux does so. The limit, loss and seeds are the same. The tokens above were the unjustified kindness, and `links` passes without them. |
| An operator's last attempt must have met running nodes. "Has rejoined" needs a new renewal. A repeated format is not forced. | Looser, and right. Each excuses only what no system could do. |
| A preempted grab is judged as of its start. A resume claims orphaned pages. | Right. Other grabs are judged as before. |
| Leaked slots, broken commits, reused pages, grabs at a dead server, starvation and the trial of reuse | Stricter. The trial counts its second from the kill, which still tells the ring from a reclaim 4 s later. |
| The simulator runs the shipped pipeline. | As strict, with the same deadlines and stalls. It also checks deadlines and buffers. |
| A failed append is not final, a lost lease is reported, and a lost server's test has a deadline of 2 s. | These follow the new behaviour, and assert more. |
| The shared relay and fixture, and the tests of the benchmark | As strict. A held connection still delivers late, and a reset one still delivers what was sent. |

A second reader compared the ports of the lab's launcher and of the outsider's processes line by line, and found the same commands, waits and draws.

## A later finding

The whole test run then found that a read of an open parcel waited out its 30 s when the silent server was removed meanwhile. The client had left its seat there, so no lease ended to stop the READ.
The READ now gives up on a silent server, and the call repeats it until its deadline. Each attempt asks whether the server is still in the pool.
