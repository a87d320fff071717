# A sick server stranded room for pairs

**Status:** open. The attempt below was undone, and [its code](teams-and-turning-puts.patch) is kept here.

**Found by** [an independent test of sick servers](runs/breaking-sick-servers-and-tls.md). One server of three lost packets, and a put of a pair was refused while much of that server was free.

**Cause.** A rule already sent each pair to the sick server once that had nearly as many free pages as the others together. We logged the time of each put, and saw the rule fail in two ways. Pairs between healthy servers are ten times as fast as the others, so a short lapse is enough.

- The turn came late: after 130 to 160 pairs of 1 MiB, where it was due after 100. The client looks at its servers' levels only a few times a second.
- Later there were bursts of up to 50 fast pairs. By reading, the rule lapses whenever its thin margin is restored, and whenever the sick server is silent for a moment.

**The attempt.** The rule looks ahead by twice the healthy servers' last fall. Once it applies, it stays until the sick server has an eighth of the others' free pages, or those are two thirds free again. A pair that needs a lossy or stalling server waits up to a second for it, if its deadline leaves two.

| Three servers of 256 MiB, of which one loses 5% of its packets | The pool's free pages at the first refusal |
|---|---|
| Before, three runs | 4.9%, 11.2% and 16.7% |
| After, ten runs | At most 3%, and about 1% or less in seven |

**Cost.** More pairs use the sick server, and so are slow. Filling the pool took 18 to 26 s, where it had taken 11 to 16 s. The machine was busy.

**What it left.** A client of a large pool does not see all levels, and so does not apply the rule.

**Its tests.** `homes/room-for-hasty-pairs`, and the case `sick_server_strands_room_for_pairs`.

**Why it was undone.** In an independent test, its case still failed in 2 of 22 runs on loaded cores, with 6% and 9% free. It caused no new bug, but shared its code with [the fix for puts](bug-puts-failed-at-a-server-that-the-leader-lacked.md), and went with that. It is worth another attempt.
