# A forgotten member slept through its grace

An independent test of the operator's tools found it. A member with a lease of 600 s stood at a breakpoint. The lone warden restarted on a directory from before its join, and freed its parcels.

**Cause.** A join leaves no trace on the servers, so a cold start gives members 3 s or 30 s to say who they are. That grace ignored longer leases.

**Fix.** The grace stands still while a seat that had a long lease at the leader's first scan is neither fenced nor has been seen to renew four times. Marking every join on the servers would cost each a round trip, and would still not say whose it was.

**Cost.** One such client held up all keep times, so [placeholders](bug-sleeper-held-up-later-groups.md) have replaced the standing clock.

**Test.** `groups/forgotten-sleeper`.
