# A watcher that was cut off with a server took every page there

**Found by** an independent check of recorded histories.

**How it showed.** Three machines each ran a node and a warden. One machine's network was out for 7 s. Every client lost its pages on that server.

**Cause.** A failure detector judged only by how its own server treated it. That warden was served promptly, and saw nobody renew.

**Fix.** A detector also asks whether its process is on the larger side of any cut. If not, it counts time only against the clients that it has seen renew since it last lost a server.
More than half of the servers must answer. With just half, or in a pool of one, the wardens' majority decides. A majority on the warden's own host is no witness.

## The first fix left four ways to the loss

It took care that every seed of the simulator kept the 5 s of promise 2, which was the wrong order of priorities.

| The watcher still counted | Now |
|---|---|
| with half of the servers, as in any pool of two | It needs more than half, or most wardens. |
| if the cut refused connections, or a proxy accepted them | Only a node's own answer counts. |
| until its first dial had failed, so that a few new watchers added up a lease | A server is silent until it has answered. |
| against clients that it had seen during an earlier outage of other servers | Each further loss of a server puts all clients in doubt again. |

| Option | Why it lost |
|---|---|
| Count nothing without most servers | Two dead servers of three would keep every later dead client's pages. |
| One majority of servers and wardens together | Three wardens on one server's machine would outvote the two other servers. |
| A lone warden breaks a tie | It is its own majority on either side. |
| Count if most clients run on the watcher's side | We built that. It cost the other clients' pages. |
| Count nothing when all seats stop at once | A whole job often dies at once. |

## Cost

A client that dies within a few seconds of half of the servers keeps its pages on the others. So does one that died before its watcher started, while those servers are silent.
The pages come back when the servers return or are removed, or when the client is evicted. `doctor` fails meanwhile. With just half, three wardens on three hosts avoid the wait.
A warden that restarts during such an outage forgets whom it had seen. In a pool of one, a client that dies together with most wardens waits until they are back, unless another client watches.

The simulator's checker demanded those pages. It now stops a watcher's clock while half of that watcher's servers are out of reach, and only for clients that had not renewed 3 s into that time.
A review found that this excuses more than it must:

- A slow server or link counts as out of reach, and so does the second after a watcher's start or pause.
- A watcher's pause, or a further fault of a lost server, puts clients in doubt that the product still knows to be on its side.
- Any dead seat in doubt restarts the clock of every job that has lost a member.
- The simulator's wardens know of no majority. Only `cuts.rs` tests the reclaim with half of the servers and most wardens, and it allows 30 s.

## What is left

Take one machine with the only server and the only warden. Either its cable is pulled, or the machine of all clients dies. That machine sees the same in both cases.
To spare the clients in the first, it would have to keep every dead job's pages for ever, in a healthy pool. So it takes the pages.

These are not proved impossible:

- A *client* beside the only server counts too, since clients do not watch the wardens. So does a client of a large pool that has most of its homes on its side.
- A side with most servers, or with half of them and most wardens, is taken for the pool. The clients beyond it count as cut off.
- A watcher that already reaches only its own server does not notice [a further cut](../testing/known-issues/cases/history/cut_after_a_dead_server_takes_all_pages.py).
- A warden that starts with an empty disk beside the only server takes itself for the only warden.

**Tests.** The scenes `homes/island`, `homes/island-of-half` and `homes/island-in-disguise`, and [`cuts.rs`](../crates/cli/tests/commands/cuts.rs) on real processes.
