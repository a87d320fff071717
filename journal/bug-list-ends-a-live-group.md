# A list ended a live group

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A list that ran while servers came back said `GroupEnded`, and the group's parcels then expired.

**The cause.** The list judged the member's newest record by an older survey, which could not have seen the newest entry.

**The fix.** A survey carries the record that it may judge, and a missing entry no longer ends a group.

**The test.** The simulator's suite `groups` runs `list_while_a_server_returns`.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
