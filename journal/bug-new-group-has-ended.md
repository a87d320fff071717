# A new group seemed to have ended

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** Two members reached a server at once, and one got `GroupEnded` although nobody had closed the group.

**The cause.** The old failure was not traced. The old code could only conclude an end from an entry that a record named and a survey had missed, as in [the list that ended a group](bug-list-ends-a-live-group.md).

**The fix.** No missing entry ends a group while another entry lives.

**The test.** The simulator's suite `groups` runs `race_creators`.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
