# A reboot split a job into two groups

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** After one server's reboot, lists were empty without an error, and the old parcels expired under running members.

**The cause.** A join succeeded on the wiped server alone. The new group contradicted the old one, and was preferred.

**The fix.** A new group needs a majority of the servers.

**The test.** The simulator's suite `groups` runs `restart_on_a_wiped_server`.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
