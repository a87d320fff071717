# A cold start beside a blank server flags groups that had nothing there

**[This is fixed](713-the-log-is-believed-when-the-marks-prove-it.md).** Seed 41000033 of `moves/medley` found it.

**How it shows.** A server loses its memory, and all wardens restart before it has been formatted. Every older group is then `PartlyLost`, although its list is complete.

**The cause.** After a cold start, the wardens check their record of each server's shares against that server. A blank one cannot be checked, so `follow` in `map/groups/recovery.rs` takes any group to have had a share there.
The simulator's oracle has excused this for a blank server. In that seed the server was half formatted, which it does not excuse.

**Why it stayed.** Disks that have gone back to before a group's first seal there can look like these. Without the warning, that group's list would lack a parcel and call itself whole. A share now waits for its mark, so the other servers can rule that out.

**The test** is `groups/cold-start-beside-an-unused-server`.
