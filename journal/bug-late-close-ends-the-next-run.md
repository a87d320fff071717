# A late close ended the next run

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A second close of an old handle destroyed the next run's group, once all servers had been replaced.

**The cause.** The removals emptied the member's record, so the member chose a group again.

**The fix.** A member remembers that it has chosen.

**The test.** The simulator's suite `groups` runs `close_again_on_new_servers`.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
