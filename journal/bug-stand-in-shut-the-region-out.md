# A blank stand-in shut the real region out

**Found by.** An independent test of [the fix that stopped wiping copies](bug-node-wiped-the-only-copy.md).

**Symptom.** A region was moved away, the node started blank, and the region was moved back. The node called it too old, even with `--assume-current`.

**Cause.** The blank region had raised the count in the identity file, and the node compared the counts of two unrelated regions. After a plain rename, it refused the file before it looked at the order.

**Fix.** Only counts of one [lineage](bug-original-served-after-its-copy.md) are compared, and an order also serves a renamed region. A region that was poured into another's file counts as a copy, whatever its count.

**Cost.** None is known.

**Test.** `a_region_comes_back_by_order_after_a_blank_one_has_stood_in` moves the files in six ways. Its planted bug is `stand-in-outdates-a-region`.
