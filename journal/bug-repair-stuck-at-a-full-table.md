# A repair stuck at one full table

An independent test of parcels found it. 75 s after a server died, 20 of 60 pairs still lacked a copy, although two servers had room. The next reboot lost those 20.

**Cause.** The host with the most free pages took the last jobs, and its parcel table was full. The other porters found no job, and ended before that host put them back. Every round repeated this.
The same mistake had two more forms, and each stops a drain too. A host that failed, as one without a free seat does, dropped its jobs for the round. And four hosts that were slow to refuse used up the round's 5 s before a fifth was asked.

**Fix.** A round remembers each host's refusals, takes back the jobs of one that fails, and offers what is left until no host takes any. The round's time runs only from its first guest. Until then each host has 5 s of its own (`admin/leader/mover/guests.rs`).

**An option that lost.** A draft gave each host one offer after the round's time had passed. A host that refuses only the first group would then never have seen the others.

**Cost.** A round may take a seat on a host more than once. One in which every host is slow to refuse takes up to 5 s for each host.

**Tests.** The scenes `moves/host-with-a-full-table`, `moves/host-without-a-seat` and `moves/hosts-that-are-slow-to-refuse`. Each fails with a planted bug that restores its form of the mistake.
