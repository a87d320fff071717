# `evict` and `doctor` could not get into a full node

**Found by** an independent test of the leases.

**How it showed.** At a node that was a few files short, a dead client kept its pages. The remedy, `evict`, failed 26 times of 26, and `doctor` advised checking the address.

**Cause.** Such a node lets the next clients in every 10 s, and a command waited for 1 s.

**Fix.** `evict` [keeps its place in the queue](../crates/keelring/src/pool/fabric/queueing.rs) for two turns. It first orders the eviction, if another server knows the client.
`doctor` tells a machine that answers from one that does not, and names the lack of files.
Keeping files for operators lost. The node would have to turn away the clients ahead of them in the kernel's queue, which is what makes the turns fair.

**Cost.** A paused node looks the same from outside. So `doctor` names both causes, and `evict` waits 23 s for such a node.

**Test.** `doctor_names_a_lack_of_files_and_evict_waits_for_its_turn`.
