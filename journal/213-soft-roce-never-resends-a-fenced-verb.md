# Soft-RoCE never resends a fenced verb

**Status:** adopted, in `crates/verbs/src/ibverbs/work_lists.rs`.

## The problem

The check `fleet` of `scripts/soft-roce` loses 0.5% of its packets. It failed with a `late_return` in 10 of 31 runs, and in 1 of 7 at f122ccd. The slowest return of a run took either about 0.4 s or over 1 s.

We first blamed the new rule for distant waiters, and then idle reserves. Both guesses were wrong. A log of the asking client showed that most lost packets stalled its session for 134 ms, which is one timeout.
But some stalled it for 0.94 s, which is all seven tries, and the session then broke.

## The cause

Our explanation is that Soft-RoCE holds a fenced verb back until no READ or atomic is outstanding, and that a verb which is being resent counts itself as outstanding. We did not confirm that in the kernel's source, but the second experiment below supports it.
The wait list ended each poll with a fenced READ, so a hungry client sent hundreds of fenced verbs a second.

## The options

| Design | Failed runs | Slowest return |
|---|---|---|
| A poll is fenced only if it has an atomic | 2 of 13 | 1.4 s |
| **The same, and the client keeps the fence itself**: it posts the fenced verb, unfenced, once all earlier verbs are done | 0 of 13 | 0.64 s |

The client keeps the fence only on Soft-RoCE. A NIC's own fence needs no help from the processor, and does not wait for earlier WRITEs. The check is unchanged, and passed 14 further runs of the final form. The runs on Soft-RoCE no longer try a device's own fence.
