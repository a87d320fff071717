# A commit grows only while it meets no queue

**Status:** stands. The code is `crates/protocol/src/lease/flight.rs`.

## The problem

When 640 clients filled or closed at once on real machines, servers were silent for up to 1.7 s, and sessions broke. A commit of 32 batches writes up to 200 KB,
and a commit is also the renewal. So every renewal waited behind 640 such commits at the server's link. A broken session then repeated its bytes, which made the queue longer.

## Options

- **Renewals on a connection of their own.** On paper only. The queue is in the link, which all connections share. A seat also has only one CAS of its lease word in flight.
- **Priorities in the node.** On paper only. The node already reads at most 128 KiB from a connection in turn, and answers handshakes on another thread. It is not where the bytes wait.
- **Bound what each seat has in flight** (7866921). A commit moves at most 8,192 pages each way. The bound becomes twice the last commit if that took no more than 25 ms longer than the shortest
  round trip. A lone client thus reaches 32 batches with its third commit, and a crowd stays small.

## The result

64 C clients each grab 340,000 pages in one call, all at once, and then close. They and four nodes share the loopback of a network namespace, under
`tc qdisc add dev lo root tbf rate 200mbit burst 128k latency 2s`. That is Tidewell's fleet with 500 Mbit/s for each server. A UDP packet every 20 ms times the queue.
The three builds ran in turn, three times, on a busy machine.

| | a41b433 | 86eedd6 with the bound lifted | 86eedd6 |
|---|---|---|---|
| Broken sessions | 351, 593, 437 | 267, 393, 253 | **0, 0, 0** |
| Calls that failed as unreachable | 61, 63, 60 | 9, 49, 22 | **0, 0, 0** |
| The longest wait in the link, ms | 457, 276, 300 | 378, 345, 357 | 188, 210, 229 |
| The fill, s | 26, 34, 39 | 32, 39, 38 | 15, 16, 15 |
| Bytes on the link for each page of the fill | 29, 38, 44 | 37, 45, 43 | 17, 18, 17 |
| The close, s | 8.0, 6.6, 6.5 | 5.3, 3.8, 4.8 | 6.5, 6.4, 6.6 |

The closes of the first two columns are not comparable, because some of them gave up and left their pages to be reclaimed. For the same reason, this does not show what
[giving back in order](165-what-the-background-thread-pays-for.md) saves. A whole close now puts 8.5 bytes a page on the link, in both directions together.

The bound has a floor, so the queue still grows with the fleet. The simulator's links have no bandwidth, so the test is a real one: `a_client_that_fills_and_closes_behind_a_queue_keeps_its_commits_small`.

## Leases that had not expired

[Decision 97](97-640-machines.md) guessed why closing clients logged an expired lease, and the guess was right. The CAS that frees the seat had won, its reply was lost, and the resume
then found a later generation. A client whose unanswered CAS would free the seat now takes that for the end of its close. The seat was empty either way.
`a_close_whose_last_reply_is_lost_reports_no_lost_lease` gets the false message without this. No promise is involved, so the simulator has no planted bug for it.
