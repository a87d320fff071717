# A slow witness delays a return or a reclaim

**Outcome.** The age marks and their witnesses have since been deleted, with their tests and what was open here about restores. [Decision 310](310-ask-the-hypervisor.md) says why.

**How it shows.** The simulator found it, as seed 72008523 of `parcels` at commit e55a8296. A client's server was paused, and its other server was 0.9 s away. A page that the client had returned was not back a second after the pause. In seed 73001064 of `hazards`, new clients waited for such a server before they began to watch, so a dead client's pages were late.

**The cause.** In each new session, a client [asks the other servers whether this one was restored](bug-distant-witness-passed-for-silent.md), and moves no page until it knows. A client that resumes waits for up to 850 ms, on top of the time that it needs to reconnect.

**The fix.** A client that resumes now gives pages back during the check, as one does after a lapse. That is safe, because the resume has shown that its own seat is as it left it. So the server knows that the client holds those pages, restored or not.
It takes nothing, hands nothing out, and seals and frees nothing until the check has passed.

**The tests.** `return_beside_a_slow_witness` and `return_beside_a_silent_witness` in `suites/groups/guards.rs`, with the planted bug `slow-witness-delays-returns`.

## A woken client waited for one silent server

The independent check at full size found a client that served nothing for 250 ms after a pause, because its link to one server of four was cut. After a lapse, the last server to answer now gets 30 ms and six of its round trips.
The test is `wake_beside_a_silent_server` in `restores`, with the planted bug `age-check-waits-for-silence`.

## A new client counted a dead client's lease late

The simulator found this again, as seeds 1533 and 1740 of `parcels`. The only watcher was a new client, which waited 5 s for a slow witness, and only then began to count a lease.
A client that has waited for a second now counts silences during the check. It reclaims nothing until that has passed, because a reclaim raises a sequence number and could hide a restore.
The test is `watch_before_the_join` in `restores`, with the planted bug `slow-witness-delays-the-watch`. Such a client reads all lease words in each scan period, unless its link is narrow.

## What is still open

Grabs, transfers and calls on parcels must wait for the check, since [a slow witness must not pass for a silent one](bug-distant-witness-passed-for-silent.md#no-timer-until-a-witness-has-answered). We prefer the delay to a wrong answer.

| Beside | A client that resumes, or comes out of a lapse, waits |
|---|---|
| a node that is down, on a machine that refuses connections | for one attempt, which is up to 75 ms. |
| one silent server that was near, in a pool of three or more | 250 ms, or 30 ms after a lapse. |
| two silent servers, one in a pool of two, or one beside a node that is down or blank | up to about 2 s, for the attempt that is under way and for a new one. |
| a slow server | up to six of its round trips, and a new client joins, reclaims and watches groups that much later. |

The last two rows break promise 5. About one in a hundred random runs on several servers met them, so the simulator's checker now excuses refusals for that long in those two cases.
It does so only after a new session or a lapse, and only for servers that are silent or slow since then.
A wider excuse had hidden that one silent server is enough beside a node that is down or blank. Such a node never counts as heard, so the timer does not end the wait. Seeds 72 and 493 of `pools` showed that, and so did 1 and 488 of `parcels`.
Seeds 2000000001 and 2000000003 of `restores` show the third row, among the known issues.

Each lapse begins the check again. So in the third row, a client that keeps pausing gets no page at all if it runs for only a second in between. An independent tester showed that, and so does seed 2000000002.
An attempt that began before the pause cannot count as a failure, because it may have been lost while our own network was down. Counting it would let the client use a restored server beside a witness that is up.

A silent server that was distant before costs six of its old round trips, and the checker excuses that too. Seed 187 of `parcels` showed it.
In seed 216 of `hazards`, a session outlasted ten seconds of its server's silence, and the check waited with it. A question in an open session now has two seconds.
Those two seconds leave the client's own pauses out. An independent tester showed that pauses could otherwise make an attempt that was lost before the question pass for a silence after it, which gave a page two holders.
The test is `pause_often_in_the_check` in `restores`, with the planted bug `own-pauses-silence-a-witness`. There the pauses prolong a stuck session with the only witness.

### Why one witness is not enough

The check at full size met the third row, with two of four servers silent and a third that answered. A client cannot go on at that one answer. The mark's writer may have been cut off from that server, and the two others may have the mark and be merely slow.
Until their first reply, that looks just like two dead servers. So a shorter wait would widen [the wrong answer beside a witness that slows down](bug-distant-witness-passed-for-silent.md#what-is-still-open).
A second attempt beside the one under way could halve the wait. That is still over the promised second, since a witness may take a second to reply, and it has not been built.

### Two waits that the checker overlooked

The checker's excuse missed two waits of the third row. It dated a lapse from the start of a pause that began in the middle of a poll, and it forgot a witness's pause once that node had restarted. Both are corrected, and the excuse is as long as before.
