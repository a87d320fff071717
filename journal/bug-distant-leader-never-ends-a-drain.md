# Moves of many groups were late, and a distant leader's drain seemed endless

**Found by** an independent check of histories, in which 10,000 groups had their second copies after 100 s, and by a play with the leader 300 ms away from six hosts with full tables.

**Cause.** A load had one group, and paid for a commit and a dozen round trips. At 300 ms one load used up a round's time. Each round then asked the six hosts again, for its guest and for its index, and so moved one group in two minutes.

**Fix.** A load has up to 64 groups from one server. They enter the host at once, and share every round trip but those of their seals.

**What is left.** Each round still asks the full hosts first, so that play takes 200 s.

**Test.** `moves/distant-leader-and-many-groups` catches the planted bugs `load-has-one-group` and `refusals-use-up-the-round`.
