# A watcher that was cut off with a server took every page there

**Found by** an independent check of recorded histories.

**How it showed.** Three machines each ran a node and a warden. One machine's network was out for 7 s. Every client lost its pages on that server.

**Cause.** A failure detector judged only by how its own server treated it. That warden was served promptly, and saw nobody renew.

**Fix.** A detector also asks [how many servers answer its process](../crates/protocol/src/lease/detector/horizon.rs). While most are silent, it counts time only against the clients that it has seen renewing meanwhile.
A machine that accepts or refuses a connection is not silent, whatever its node does. Without that, `preemptions` 922 and `parcels` 1593 missed the 5 s.

| Option | Why it lost |
|---|---|
| Count nothing without most servers | Two dead servers of three would keep every later dead client's pages. |
| Wait when just half are silent, too | We built that first. In pools of two, `preemptions` 58, `operations` 141, `stores` 446 and `parcels` 791 then missed the 5 s. |
| Count nothing without most wardens | A lone warden is its own majority, and clients watch too. |
| Count if most clients run on the watcher's side | We built that too. It saved neither of those two seeds, and cost the other clients' pages. |
| Count nothing when all seats stop at once | A whole job often dies at once. |

**Cost.** A client that dies just as most of the servers fall silent keeps its pages until they return or are removed, or it is evicted. So does one that died before its watcher started, while they are silent.

**What is left.** A watcher on a side with half of the servers or more still takes the cut for the clients' death. That includes every pool of one or two servers.
The same holds for a client whose pool file or homes have only servers on its side, and for a cut that answers with resets.
For pools of two that is a choice of the 5 s over the loss, and no proof. It is untried to wait there only if most wardens are silent too, which would save pools that have three.

**Test.** The scene `homes/island`. The first case, on real processes, now loses nothing, also when all three machines are cut off.
