# Seals went into a closed group

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A close missed a server. The next run's writer joined there, and went on sealing parcels that no list showed.

**The cause.** The member kept using its entry after it had seen the close on another server.

**The fix.** Whoever sees a close finishes it, so the writer gets `GroupEnded` once the other server answers. Until then the failed close is in doubt, and it frees the writer's parcels when it takes effect.

**The test.** The simulator's suite `groups` runs `seal_into_a_closed_remnant`.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
