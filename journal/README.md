# Journal

One file for each decision: the problem, the options with their numbers, the choice, and what we got wrong.

| The design | |
|---|---|
| [Remote atomics](remote-atomics.md) | what NICs and earlier queues offer, and what followed |
| [The baseline](baseline.md) | the plain ring, and where it stops |
| [The ledger](ledger.md) | a log with no compaction pause |
| [Stragglers and Empty](stragglers-and-empty.md) | who sweeps, and when "empty" is true |
| [Set-aside memory](set-aside-memory.md) | what a late WRITE can hit |
| [The workers' hand-off](worker-hand-off.md) | why not the usual queues |
| [The memory node](memory-node.md), [real verbs](real-verbs.md) | the two fabrics |
| [C handles](c-handles.md), [spilling](spilling.md) | the two kinds of client |

| Speed | |
|---|---|
| Bottlenecks [1](bottleneck-1-collapse.md), [2](bottleneck-2-round-trips.md), [3](bottleneck-3-scarcity.md) | a collapse, wake-ups, and takers that chase the tail |
| Bottlenecks [4](bottleneck-4-one-planner.md), [5](bottleneck-5-crowds.md) | one planner for all servers, and a crowd at a dry ring |
| Bottleneck [6](bottleneck-6-wide.md) | four times the clients |
| [FAA or CAS](faa-or-cas.md), [ids or owner words](ids-or-owner-words.md), [local reuse](local-reuse.md) | trade-offs built both ways |
| [Sweeps](sweeps.md) | batch, lanes, linger and reserve |
| [Redis](redis.md) | the allocator that a user would pick instead |
| [Footprint](footprint.md), [recovery volume](recovery-volume.md) | memory, idle cost, and how much can die at once |
| [Many machines](many-machines.md) | real networks, real partitions |

| Checking | |
|---|---|
| [Measuring](measuring.md) | judging without trusting the allocator |
| [Lost pages](lost-pages.md) | a count that was wrong in both directions |
| [Pages passed round](passing-pages-round.md), [starved workers](starved-workers.md) | two promises that broke only on full cores |
| [The simulator](simulator.md) | its faults, its findings, and the planted bugs |
| [Fault tests](fault-tests.md), [hand-offs](checking-the-hand-offs.md) | real processes, and threads under loom |
| [The independent check](independent-check.md) | a second checker, from the documents alone |
| [Changed tests](changed-tests.md) | each fault test that was replaced, and its review |
