# 560. A storm of reclaims

**Status: stands.** The code is in [`thrift.rs`](../crates/protocol/src/lease/thrift.rs).

## The problem

In [the large pool's first run](runs/large-pool.md), one machine of 24 ran out of memory and stood still for 7 s. No load had begun. Within ten seconds, the other idle machines went from under 2 busy cores to 7,
and their clients grew by about 5 GiB a machine. That filled their memory, and the whole fleet fell.

Nothing lists a dead client's segments or open takes. So for each seat, even an empty one, a reclaimer read all owner words and all slot words. On a server of 512 GiB those are nearly 4 MB.
The end of each quarantine read them again. A lost eighth of the clients leaves 5,120 seats, and so about 40 GB of such READs, beside about 6 GB of ledgers and batches. All began in the same half second.
A reclaimer's lease lasts 0.5 s, and a warden logged a round trip of 1.6 s, so reclaims were superseded and began again.

## The options

| Option | Why not |
|---|---|
| Leave all reclaims to the wardens | 440 M pages would pass three links within 5 s. Not built. |
| Follow the ledger's chain, in place of reading the owner words | It takes a round trip for each 8 KiB, and a fall-back after a time limit adds work under overload. Not built. |
| An index of each seat's segments | It changes the format, and adds a WRITE to the main job. Not built. |
| **Read less often, and not all at once** | Chosen. It changes no format, and nothing on servers of under about 57 GiB. |

## What each rule gains

`fleets/vast-server` kills 120 of 960 clients in virtual time. Each row takes one rule out, for two seeds.

| Without this rule | MB in the 5 s around the reclaims | MB in the busiest 0.1 s |
|---|---|---|
| (with all rules) | 69, 86 | 13, 18 |
| While many seats are yet to come, few reclaimers search for open takes, and each does so for all | 330, 330 | 43, 41 |
| A seat without a ledger needs no owner words | 129, 140 | 19, 19 |
| Clients spread their reclaims over up to 2 s | 77, 77 | 46, 41 |

Ended quarantines also gather for 4 s, so that one READ serves all: ending the 120 moves 10 MB, with the fleet's renewals.
At first clients waited 12 s for a warden to do that. In three runs the wardens' power was cut just then, and the new wardens counted afresh. So thousands of clients each read the tables, and up to 5% of a second's grabs were missed. We took that for noise at first. Clients now wait a quarantine longer, and spread the work over 30 s.
Two further rules were not measured by themselves, and have no planted bug. A warden that sees running clients reclaims one seat of a server at a time in place of eight. And a client that sees eight running neighbours does not scan three times as often beside a dead one.

With real processes, `fan-in` has one server of 512 GiB and 1,280 clients at 3.1 M pages/s, of which 160 are killed. These are single runs of 14 s on five shared cores. The later build has other changes too.

| | Before | After |
|---|---|---|
| Grabs over 50 ms late, in the second of the reclaims | 54% | 0.3% |
| Background cores in that second; in the others | 2.9; 1.0 | 1.2; 0.9 |
| The last seat was empty, after its lease's end | 0.87 s | 0.63 s |

## What it costs

Without a warden, a lone crash on a crowded server is made good up to 2 s later. Quarantines last 4 s longer, or up to 72 s without a warden. A client that finds no seat ends them as a warden does.
An open take can wait for as long as other reclaims overlap without a break, unless a hungry client's sweep finds it first. The table's first version also left the search to mere suspects, who may revive. Searching whenever no other reclaimer was at work moved 174 MB. So a reclaimer now waits 0.15 s, and searches unless a suspect has been fenced by then. All runs on real machines came before that change.

On real machines, the two seconds of the reclaims still raise the background threads from about 45 cores to over 70.
