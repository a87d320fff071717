# A damaged parcel was called gone

**How it showed.** The simulator found it, as seed 72003593 of `parcels` at commit e55a8296. The keep-alive was off, and a WRITE landed on a parcel's root after the quarantine. That is within the documented limit. But a reader that had opened the parcel earlier got `Gone`, so nobody learned that the pool needed a repair.

**The cause.** Such a reader checks only each part's word and nonce, and took any change for a free.

**The fix.** If the words are the same and a nonce is not, the reader opens the parcel again. A part that fails its checksum then gives `Corrupt`.

**The test** is `damage_an_open_parcel` in `suites/groups/guards.rs`.

**The cost.** Only a read that fails in this way takes more round trips.
