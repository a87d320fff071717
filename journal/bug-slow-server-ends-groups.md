# A slow server ended groups

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** One slow server ended many of a running member's groups, or kept a join from ending.

**The cause.** A new entry was not renewed while another server was awaited, and was linked after it had expired.

**The fix.** A member renews an entry from its creation on.

**The test.** The simulator's suite `groups` runs `join_beside_a_slow_server`.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
