# Groups that were joined in an outage expired

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** Of 4,000 groups that were joined while a server was down, nearly half expired there when it returned.

**The cause.** The member surveyed each group before it renewed that group's entry.

**The fix.** One READ of the table finds all the entries that the records name, and they are renewed together.

**The test.** The simulator's suite `groups` runs `join_many_in_an_outage`.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
