# A train of pauses cost a client its lease or its group

**Who found it.** An independent tester of groups and leases, on commit ea04bdd8.

**How it showed.** A client that was 20 to 200 ms away was paused for 1.15 to 1.75 s at a time, and ran for only 30 to 150 ms in between. It lost its lease, or its group, within fifteen pauses.

**The causes.**

1. The acknowledgement of a keep-alive token travelled with the next request, which left only after the next pause. The node ended the session, and no run was long enough for a new one.
2. A client rested for 50 ms after each renewal's reply. If that reply had waited out a pause, the next renewal left so late that its reply met the next pause.
3. A group's renewal took one run for its READ, one for its CAS, and one to wait for the next scan. The CAS often lost, since a watcher had aged the word during the pause.

**The fix.** After a prompt renewal that follows an absence, a client posts a probe that carries the acknowledgement. It does not rest after a reply that took over a second.
A member that was held up between its READ and its CAS tries every age that the word may have, and begins its next round at once.

**The test** is `pause_often`, in [`pauses.rs`](../testing/sim/src/suites/groups/pauses.rs). Its planted bugs are `ack-waits-for-a-request`, `paused-client-rests` and `paused-member-takes-its-time`.

**The cost.** Each absence costs one more READ. After a pause, a member posts up to 26 CASes for a group, and up to 512 for all of them together.

## What is still open

A client whose runs are shorter than its round trip still loses its session, and then its lease and its groups, if the pauses last for about a second or more.
Each of its replies waits out a pause, so it can acknowledge only a token from before the renewal. That token is three pauses old when the next one reaches the node, and the keep-alive is 3 s.

The newer token in a late reply may have been issued long after the renewal, so it could let the session outlive the lease. A token that the client works out from its own clock could do the same,
if the node's clock has stood still. Either could give a page two holders, which is worse than a lost lease that the client is told of.

The known issue `runs_shorter_than_a_round_trip` shows this.
