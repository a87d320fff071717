# A guess extends no channel, and on RDMA it is the replies that wait

**The problem.** A client that is paused again and again, and runs for less than a round trip in between, [kept its lease only on TCP](bug-trains-of-pauses.md), and only while it had no page write outstanding.
A new scene with trains of random shape then showed a case that nobody had listed. Pauses of 0.5 to 0.9 s cost a lease or a group in 29 of 400 seeds, after the listed cases had been fixed.

## The causes

1. A session and its channels had one deadline. A guess extended both, so it had to wait until no page WRITE was outstanding, and that needed a gate between the driver and every worker.
2. On RDMA, nothing showed when the node had dealt with a guess, so a client made none.
3. On RDMA, a client posted only within 250 ms of an answered ping. After a pause, no answer is that fresh until a round trip has passed. So such a client could post nothing at all. The simulator does not model pings, and so had hidden this cause.
4. A client guessed if a renewal, or the wait for one, took over a second. But what matters is the age of its newest acknowledged token, which can be three renewals and their rests.

## The decision

- **A node keeps two deadlines for a session.** An ack moves both, and a guess only that of the session's own connection. Page WRITEs are then stopped as if there were no guesses, whatever the client does. The write gate is gone.
  On RDMA the node revokes the channels' queue pairs, and each pong says how often it has. So the client replaces a channel without waiting for a timeout, and holds no renewal back for its revocation.
- **On RDMA a guess is a kind of ping, and a reply waits until the node has vouched for its list.** Verbs stop only when a ping has gone unanswered for 250 ms.
  Every takeover begins with a CAS and goes on only after the reply, so this protects what the old rule did. A formatter's wait was the exception, and now ends with a round trip that was posted after the wait.
  No ping from before a guess vouches for a later list, which removes the second cause too.
- **A client guesses when it has been held up, and its acknowledged token is over 0.7 s old.** It knows a pause by a timer that is late. A slow link must not count, because its guesses would never be confirmed, and it would never commit.

It takes no further connection and no further round trip. A renewal that shares a commit's round trip needs nothing new.

## The options that lost

None of these was built.

| Option | Why it lost |
|---|---|
| Renew on a queue pair that cannot WRITE, and so needs no keep-alive | One more connection for each server, and a second path for renewals and for groups. A late CAS can still change any word, so a format must cut it all the same. |
| Take the right to WRITE from a session that is overdue | A node's queue pair can change its rights only by moving to RTS, and we cannot test that a NIC's firmware obeys at once. |
| An ack that counts only if the lease word has a certain value | It would delete the guess altogether. But the node's CPU would read lease words, which is allocator logic. |
| A default lease of 12 s | Dead clients' pages come back 8 s later, and a longer train still wins. |

## What failed

- The first version let verbs leave however old the last answer was, and held back only the replies. `with_the_keep_alive_nobody_gets_past_an_overdue_session` then saw a WRITE land on a stopped node. The test stayed, and the rule about unanswered pings was added.
- Lowering the threshold of the fourth cause from 1 s to 0.9 s was a wrong guess. That is the version that failed in 29 of 400 seeds.
- The next version counted the time since a prompt renewal from its reply, and not from its token. It failed in 4 of 2,000 fresh seeds, which are now the scene `leases/uneven-trains`.

## With real processes

A client on the stand-in wrote pages and had a group. Its verbs took 100 ms, and a standing queue on loopback delayed its pings by about as much. It ran for 60 ms between twelve pauses of 1.2 or 1.9 s, and kept its lease, in one run each.
With the planted bug `paused-client-never-guesses`, it lost its lease and its group. No test of the project repeats that run.

## What no protocol can do

Suppose that each pause lasts for *P*, that each run is shorter than a round trip, and that watchers are served promptly. A reply to anything that is sent in run *n* can then be used no earlier than in run *n* + 1.

Let the renewal of run 0 land. Let the network then drop what is sent in run 1, and forget every connection.
From the watchers' side, that is the same as a client that died after run 0. We assume that they fence a dead client after one lease *L*, as ours do to leave the 5 s of promise 2 for the reclaim.

| What the client needs before a verb can land | The first run in which it can send one | The lease is lost if |
|---|---|---|
| Nothing | 2 | 2*P* ≥ *L* |
| A new connection | 3 | 3*P* ≥ *L* |
| That, and an answer to the node's challenge | 4 | 4*P* ≥ *L* |

With *P* = 2 s and *L* = 4 s, even the first row holds. A spare session does not help, since the same fault can break it. So with such watchers, no protocol survives both a train of the promised pauses and a break under the default lease.
Watchers that waited for nearly all of the 5 s could ride out that one fault. But a fault that lasts for *k* runs leaves a gap of (*k* + 1)*P*, which beats any watcher at *k* = 4.

Outages of the server alone can do the same. Let the node be down for just each of the client's runs, and up for the 2 s in between. No packet of the client ever arrives, so the node and all watchers see exactly what they would if it were dead.
Promise 2 wants the dead client's pages back after 9 s of service, and the live one's kept. So no protocol keeps it for every mix of pauses and outages. For a single break that is not proved, and no fix was tried.

This does not prove that shorter pauses, or longer leases, are hopeless. Keelring needs about ten round trips to come back, and a session that has no seat yet makes no guess.
So the limit that we state is simpler and wider than the proof: **once a session has broken, the whole train counts as one pause.** A session is back when its seat is resumed, and when its client has ended any change of the settings, such as a restarted node's catching up.
The scene `leases/break-in-a-train` shows that a lease which outlasts the train by 2 s is enough.

## The cost

A forced format waits for 6.4 s on RDMA too. A train of over 3 s costs a client its channels, which it opens again. A client whose every round trip meets a pause of over about 0.35 s only renews.

## A pause that was too short to notice

One of 1,500 fresh seeds of `leases/any-train` still failed, which is 2000560. Its client is 200 ms away. After a pause of 2 s it guesses, and a pause of 135 ms makes that renewal's reply slow.
That pause ends just after a timer was due, so it passes for distance. The next renewal has no guess, and the session ends 25 ms too early for another pause of 2 s.
A guess lags by 0.5 s, and a shorter lag would cover this seed. That was not tried, since the cause lay elsewhere: one slow renewal was taken as proof of a slow link.
A client now goes on guessing until three renewals in a row were slow with no pause to explain them. Two were enough for this seed, and the third is slack. Of 2,400 further seeds, one failed before that change and none after it. That seed is now part of `leases/uneven-trains`.

Those further guesses hide a late acknowledgement from the scenes. The planted bugs `ack-waits-for-a-request` and `slow-ack-waits-for-a-request` survived 600 and 1,000 more seeds, so a unit test now guards that rule. The rule stays as slack, since a slow link stops guessing.

## Two lists in a row that renewed nothing

Seeds 1644, 1874 and 1978 of the first 4,000 of `leases/any-train` lost a lease, all in one way. This is 1978, whose client is 200 ms away:

    50.96  a renewal lands
    51.06  the client posts the FAA that leaves the wait list, and is paused for 2 s
    53.10  it reads the reply, posts the FAA that joins the list again, and is paused for 2 s
    55.13  a warden fences it

In the other two, shorter pauses let the keep-alive end the session first, and no run was long enough for a new one.
The first guess was that the overlapped steps of a visit were to blame. But those either carry the lease's CAS or run under `keep_during`, which posts a renewal beside them.
The wait list's two lists do neither, and the driver asked `must_renew_first` only before the first. It now asks between them too, which costs a client nothing unless it has been held up.
Running both under `keep_during` was not built. It would add a timer to every poll, and the wait list is borrowed from the seat.

The three seeds are now part of `leases/uneven-trains`. The scene `leases/train-of-a-waiter` pauses a client behind each such list, and the planted bug is `poll-wastes-a-run`.
It fails in only 1 of 24 seeds, since a plan seldom both leaves and polls. Random trains of the worst shape failed in 1 of 200.
