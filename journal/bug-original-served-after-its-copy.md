# The original of a region was served after its copy

**Found by.** An independent test of [the fix that stopped wiping copies](bug-node-wiped-the-only-copy.md).

**Symptom.** A copy of a region was served with `--assume-current`. The original then started with no flag, and served a parcel whose free had been confirmed.

**Cause.** Every count of changes belonged to one file. The original's counts had missed the copy's run, and so agreed with the original.

**Fix.** A blank region draws a *lineage*, which its copies inherit. Each kernel count names its lineage. A start by order marks all other counts of that lineage, and a node refuses a file whose count is marked. Another order makes that file current again.

**Ways not taken.** One count for a whole lineage would be swept away with the copy's file, and the original would pass again. The leader could refuse to stamp an old run, but clients stamp a restarted node without it.

**What is left.** The mark does not reach an original on another machine or in another IPC namespace, and does not last under `kernel.shm_rmid_forced=1`. To close that, the map must say which copy of a format is current, so that the other servers' witnesses refuse the original. That changes the region's format.

**Cost.** After a trial on a copy, the original needs `--assume-current` once. The labels and the kernel's segment use words that were zero.

**Test.** `only_the_copy_that_was_last_served_starts_without_an_order`, with the planted bug `superseded-region-is-served`.
