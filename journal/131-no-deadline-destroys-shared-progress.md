# No deadline destroys shared progress, and a full link is not a dead one

**Status:** adopted, in `crates/protocol/src/client/transfer` (1ef21da).

## The problem

The simulator ran a copy of 101 lines in place of the pipeline, and the copy had no handshakes and no link. So it missed two defects.
A transfer that timed out destroyed its channel, even in mid-handshake, and after one pause a fleet with short deadlines did nothing but shake hands.
And a channel whose bytes were leaving slowly counted as stuck.

## The decision

The pipeline now gets its clock and its channels from a `Host`, and the simulator runs it in every suite. A channel goes back to its pool as it is.
Its next borrower finishes the handshake, or drains the expired READ. Only a WRITE that has left costs its channel. Acknowledged bytes count as progress,
and a channel shortens its lists when they take 150 ms longer than an empty round trip. We compared a fixed bound only on paper, because no one number fits both loopback and a share of 500 Mb/s.

These are writes of 1 MiB for 20 s on 500 Mb/s, over real TCP on a busy machine, one run each ([`links.py full`](runs/links/links.py)).

| 512 writers | Failed at a41b433 | Failed now |
|---|---|---|
| 32 clients of 16 threads | 0 of 1,503 | 0 of 1,564 |
| 128 clients of 4 | 1,484 of 2,549 | 0 of 1,388 |
| The same, with a queue of 1 s | 151 of 1,424 | 0 of 1,383 |
| 512 clients of 1 | 537 of 1,664 | 0 of 1,180 |

The suites `links` and `transfers` catch eleven new planted bugs. No bug is planted in the count of acknowledged bytes, nor in the rule that a WRITE
is not repeated in a new session without the keep-alive.

One fault test assumed that 64 pages are one list. `late_writer::inside_the_write_nothing_else_does` demanded that a frozen writer spoil exactly 64 pages, and saw 32. It now demands from 1 to 64.
