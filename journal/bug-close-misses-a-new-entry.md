# A close missed a new entry

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A close succeeded, and a parcel stayed for its whole keep time.

**The cause.** The close ended only the entries of its survey, and a member had added one since.

**The fix.** A close surveys again until it finds no live entry. A closed entry takes in no other.

**The test.** The simulator's suite `groups` runs `extend_during_a_close`.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
