# A searcher could free a live part whose stamp had come round

**How it showed.** An independent reviewer found it by reading, and then in a script. A parcel that nobody had freed read as `Gone` after its sealer had closed. It has not been seen in a real pool.

**The cause.** A searcher remembers parts by slot and stamp, and reads the table only after the seats have changed. A stamp comes round after 2^18 uses of its slot. If that many pass between two reads, a live part can pass for one that was freed long ago. The old part's root is gone, so the live part was freed as an orphan. The chance is about one in 2^18 for each remembered part. Wardens always had this fault, and [searching clients](bug-dead-sealers-and-freers.md) brought it to pools without a warden.

**The fix.** The searcher reads an orphan's head again just before the free, and compares the nonce.

**The test** is `wrap_a_stamp` in `suites/groups/searchers.rs`. It sets the stamps back in place of using a slot 2^18 times. Without the fix, seven of its eight seeds lose the parcel.

**The cost.** One more round trip when there are orphans. If the new part is itself an orphan, it can stay until the searcher's next session or the group's end.
