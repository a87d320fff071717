# A late WRITE of a name hid a group

**How it showed.** The simulator found it, as seed 1290 of `parcels` at commit e1170141. The keep-alive was off, and a creator's WRITE of a group's name stayed in the network for longer than the entry's quarantine. Another group had the entry by then. Its members were told that it had ended, and the next joiner got a new group with an empty list and no error.

**The cause.** The name then failed its checksum, and a lookup passes over such an entry. Without the keep-alive a late WRITE may do damage, but that damage must be reported.

**The fix.** A creator writes the name with nine CAS verbs, which expect the words that it read before its claim. Each word is masked with the entry's generation, so none is the same in two lives, and a late CAS loses. A creator whose own CAS loses gives the entry up, and takes another.

**The test** is `name_an_entry_late` in `suites/groups/guards.rs`.

**The cost.** A new entry takes nine atomic verbs in place of one WRITE, in the same round trip. The names have a new encoding, within format 6.
