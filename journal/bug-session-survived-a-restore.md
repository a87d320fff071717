# A session survived a restore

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

A holder can still miss a restore if 32 of its lists of WRITEs leave between the restore and the moment at which it sees the reply to any of the checks among them. None of those channels may have carried anything in the lost time.
[What is left of the whole class](bug-restored-server-answered.md#what-is-still-open) concerns what other clients did.

**Tests.** `undo_a_write_at_once`, `wake_far_from_the_witnesses` and `undo_only_a_finish` in the suite `restores`, with the planted bugs `serials-*` and `age-*`.
`a_holder_never_reads_what_a_restore_has_put_in_place_of_its_last_write` tries the real channels.

**Cost.** None of this was measured.

| Path | What it got |
|---|---|
| A list of page READs, once the client has written to that server | A READ of 256 bytes in the same list. A read whose last list was full needs one more list. |
| Eight lists of page WRITEs | One more list, which nothing waits for. |
| The first renewal or commit after a write | A READ of 256 bytes, and a fence. |
| A client after a pause of over 700 ms, or after such a pause of a server | Two round trips, or 250 ms if another server has just fallen silent. |
| A seal | Two atomics and an age mark, with its last round trip. |
