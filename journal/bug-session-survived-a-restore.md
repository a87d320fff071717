# A session survived a restore

**Outcome.** The age marks and their witnesses have since been deleted, with their tests and what was open here about restores. [Decision 310](310-ask-the-hypervisor.md) says why.

**How it showed.** A machine was restored with its RAM, and a client's connections survived that. The first two faults were [known](bug-restored-server-answered.md), and the simulator found the third with a fresh seed.

1. A holder that was served again within 700 ms read contents that it had overwritten. It could also seal them into a parcel.
2. After a longer gap, a client used the server while it was still asking the others for their age marks.
3. A list lacked a parcel whose sealer had died up to 500 ms after the seal.

**Cause.** The write serials were read only after an absence, and the marks only beside the work. The last step of a seal got its mark only with the next renewal.

**Fix.**

1. A list of page READs ends with a READ of the serials, and counts only if none is missing. The first renewal or commit after a write reads them too.
   Later WRITEs would overwrite a missing serial after 32 lists, so every ninth list is posted behind such a READ. A worker that misses a serial ends all transfers, and the driver has the server refused at its next renewal.
2. A session that has carried nothing for 700 ms is checked like a new one. The call that wakes it is repeated after that check.
3. A seal is finished together with a renewal.

Our first version also held a lapsed session's gives back, and the simulator found late returns. Such a session now gives, but takes and hands out nothing.

A holder can still miss a restore if 31 of its lists of WRITEs land between the restore and the moment at which it sees the reply to any of the checks among them. A list that finds all 32 words in use has no serial.
[What is left of the whole class](bug-restored-server-answered.md#what-is-still-open) concerns what other clients did.

**Tests.** `undo_a_write_at_once`, `wake_far_from_the_witnesses` and `undo_only_a_finish` in the suite `restores`, with the planted bugs `serials-*` and `age-*`.
`a_holder_never_reads_what_a_restore_has_put_in_place_of_its_last_write` tries the real channels. `wake_with_a_question` shows the repeat of the waking call.

## Writes that hung wiped the evidence out

An independent tester of the ring and the leases found that a holder with 48 writing threads and 12 channels read old contents after a restore of any length. A word counted only while its newest list had completed, and the lists that hung during the restore took all 32.
A word now also counts if it has a whole serial from before its last completed list. Serials are scrambled, so that a torn word does not pass for one, and the word of the newest completed list is never drawn.
The test is `lists_that_fail_leave_the_evidence_of_those_before_them`.

## Posts into a cut link hid the gap

A second independent tester of the ring and the leases cut a client's link for 0.9 s, during which the server was restored. The client then took pages that another held, in 8 runs of 10.
Its renewal, its scan and its probes went into the dead link at different times, and each counted as traffic. Now a reply that comes 700 ms after the last one also begins the check.
The test is `post_into_a_cut`, with the planted bug `age-unchecked-after-a-cut`. The tester's case held in 6 runs of 6.

## The cost

None of this was measured.

| Path | What it got |
|---|---|
| A list of page READs, once the client has written to that server | A READ of 256 bytes in the same list. A read whose last list was full needs one more list. |
| Eight lists of page WRITEs | One more list, which nothing waits for. |
| The first renewal or commit after a write | A READ of 256 bytes, and a fence. |
| A client after a pause of over 700 ms, or after such a pause of a server or a link | Two round trips, or 250 ms if another server has just fallen silent. |
| A seal | Two atomics and an age mark, with its last round trip. |
