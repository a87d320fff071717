# A train of pauses cost a client its lease or its group

**Who found it.** An independent tester of groups and leases, on commit ea04bdd8.

**How it showed.** A client that was 20 to 200 ms away was paused for 1.15 to 1.75 s at a time, and ran for only 30 to 150 ms in between. It lost its lease, or its group, within fifteen pauses.

**The causes.**

1. The acknowledgement of a keep-alive token travelled with the next request, which left only after the next pause. The node ended the session, and no run was long enough for a new one.
2. A client rested for 50 ms after each renewal's reply. If that reply had waited out a pause, the next renewal left so late that its reply met the next pause.
3. A group's renewal took one run for its READ, one for its CAS, and one to wait for the next scan. The CAS often lost, since a watcher had aged the word during the pause.

**The fix.** After a prompt renewal that follows an absence, a client posts a probe that carries the acknowledgement. It does not rest after a reply that took over a second.
A member that was held up between its READ and its CAS tries every age that the word may have, and begins its next round at once.

**The test** is `pause_often`, in `pauses.rs`. Its planted bugs are `ack-waits-for-a-request`, `paused-client-rests` and `paused-member-takes-its-time`.

**The cost.** Each absence costs one more READ. After a pause, a member posts up to 26 CASes for a group, and up to 512 for all of them together.

## Runs that are shorter than a round trip

That fix left out a client whose runs are shorter than its round trip. Each of its replies waits out a pause, so it could acknowledge only a token from before the renewal.
That token was three pauses old when the next one reached the node, and the keep-alive is 3 s. Even the newest token is two pauses old by then.

**The fix.** The keep-alive exists only to stop late WRITEs, so a session on which nothing can be written may live for as long as it likes.

1. A client that has been held up for over a second shuts its session's *write gate*, which admits no further list of page WRITEs.
2. If no such list is outstanding, it acknowledges a guess at the node's clock, just ahead of its renewal. The node ignores a guess that is ahead, and has dealt with it before it answers that renewal.
3. The gate opens, and the seat commits again, when that renewal has won within 0.3 s, or when one has won that had no guess. Either way the session ends at most 3.3 s after a winning renewal was posted, as before.
   So a wrong guess, or a node whose clock has stood still, costs at most the session.
4. After a pause of nearly 2 s, a watcher may have marked the lease word. The renewal behind a guess therefore also has a CAS for the marked word.

The node and the wire are unchanged.

**The tests** are in [`trains.rs`](../testing/sim/src/suites/trains.rs). Idle and busy clients that are 20 to 200 ms away suffer forty pauses of 1 to 2 s. All 48 of those runs lose the lease without the fix.
The planted bugs are `paused-client-never-guesses`, `guess-beside-a-write`, `commit-behind-a-guess` and `suspicion-waits-out-a-pause`.
A real client that was 100 ms away, and ran for 60 ms between fifteen pauses of 1.5 s, lost its page before the fix. It now keeps it, idle or writing, and also with pauses of 1.9 s.

**The cost.** After a pause of over a second, a client posts one more READ and perhaps one more CAS, and renews before it does anything else. If it is over 0.3 s away, its transfers wait for one more round trip.
While its runs are shorter than a round trip, it only renews.

## Two waits that the guess outlasted

[An independent tester](runs/test-of-the-guess.md) found two other waits that relied on a session's ending within a lease. With a guess, a session can last for 6.3 s after its last winning renewal.

1. A forced format waited for a lease. A renewal that the network held behind a guess then changed a word of the new format, and the audit found the fresh server unsound.
   On TCP a forced format, or one that takes over from another, now waits for at least 6.4 s. That is the cost.
2. A claim of the settings stands for a lease. A client that was paused after its claim could overwrite a later writer's copy. It now makes no guess between its claim and its commit.

The tests are the seeds `GUESSES` of the suite `operators`, with the planted bugs `guess-outlasts-a-format` and `guess-outlasts-a-claim`.

## The outcome

That left three cases: RDMA, an outstanding page WRITE, and a session that breaks during a train.
[A guess now extends no channel](340-a-guess-extends-no-channel.md), which ends the first two and deletes the write gate. The third is a stated limit, and that entry has the reason.

## Any number of groups

Guessing a word's age needs 26 CASes for each group, so it saved only 19 groups. A member that wakes from a pause now also posts one FAA, on one word of the server.
That needs no READ before it. A watcher that sees the word move counts no time against any group for as long as the next pause can last.
With 40, 100 and 300 groups, `leases/train-with-many-groups` fails without that FAA and passes with it. The price is that such a train puts off the end of every group on that server.
This was a stop-gap, until members were present by their seats.
