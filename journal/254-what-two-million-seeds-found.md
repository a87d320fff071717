# What two million seeds found in returns, lossy links and crowds

**Status:** three defects of the system and one of a checker are fixed. The seeds are those of commit 5d1f7f5.

## A take after a confirmed return: the checker was wrong

Eight seeds said that a client "took page N from the ring" after it began a confirmed return (`storms` 50191272 is a short one). All eight failed at the very moment of a rollback.
A merge claims a batch, and the checker judges that claim by where the pages go next. The node then went back to a copy in which those pages lay in some ledger, and the checker read that as the end of the claim.
Now the checker forgets open claims together with the memory in which they were made. A claim that reaches a ledger before a rollback is reported as before. The script is `rollback_during_a_merge`.

## A lease that was lost to four lost packets

In `links` 50002438, with 5% loss and a round trip of 102 ms, a client's session ended. A new session makes two round trips before it resumes the seat, and has no other traffic.
So only TCP's timer repeated a lost packet, and a packet that is lost twice outlasts the session's 950 ms of patience. That happened in two sessions in a row, and the lease ended.
We first suspected the prober, but it had no session yet to probe.

| Option | Verdict |
|---|---|
| More patience in a new session (on paper). | The timer doubles, so the lease would run out during the wait. |
| Read the header and the counters in one round trip (on paper). | That removes only one of the exposed trips, and the second READ's length is in the header. |
| Post a probe every 40 ms while a session opens and resumes. | Chosen. A packet that arrives behind a lost packet has that repeated at once. A near server that answers in time gets no probe. |

The script is `lost_list`, and the planted bug is `new-session-has-no-probes`.

## A drained pool that was not called empty

In `crowds` 50000683, a lone hungry client stood behind about 70 waiters that had stopped. The client took batches that its sweeps found, each after a waiter's turn, and then went to the back of the list.
That was sooner than it would have skipped the waiters, so it never did, and got one batch every 150 ms for seven seconds. Those batches lay ahead of the heads, so each left a stale ticket.
No pool is called empty while the counters show a batch, and the client used up the 60 stale tickets at three for each back-off.

- A finder now skips the waiters ahead of it if none has left the list during that turn (`finder_behind_dead_waiters`, `finder-skips-nobody`).
- A sweep now moves each head past the settled slots ahead of it (`stale_tickets`, `sweep-leaves-stale-tickets`). The CAS shares a round trip with those on the scan starts.

We did not let a sweep prove the pool empty while the counters show batches (on paper). Every other client would still have spent a round trip on each stale ticket.

## Open: the dead are not recovered in 16 s

A draft once failed `crowds` 57 with "waited 16s in vain until the dead are recovered". We do not have that draft, and cannot say why it failed. The seed passes at 5d1f7f5, and so did the campaign's other crowds.
In 77 traced crowds, the longest such wait was 3.2 s (seed 93, where the node had admitted nobody until the faults healed).
