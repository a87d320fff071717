# A drain moved roots onto a server that was being removed

An independent test of parcels suspected it. With relays that forced the schedule on real processes, three runs of three lost four parcels of five, and a list showed no loss.

**The schedule.** The leader's new connection to an empty host is delayed while that host is drained and closed. The remover is then delayed for 0.3 s before its commit.
Delaying the leader's survey, as we first did, shows nothing, since the leader compares the servers after a survey.

**The cause.** A porter took no pages from a server that had stopped lending, but still sealed there. The root of a large parcel has no page. The round then freed the sources.

**The fix.** A porter seals nothing unless the server's word, read after its seat was taken, allows it. So either the remover sees the seat, or the porter sees the drain. Clients already chose such a root's server in that way. It costs nothing.

**The test.** `moves/host-is-removed-in-a-drain` catches `porter-seals-on-a-closed-server`.
