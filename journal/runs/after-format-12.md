# What a history check found after format 12

An independent checker ran its scenarios for 60 s each, with one seed, on a loaded machine. We gave its forced removals `--stopped`, and let it wipe an old region that a node has refused.
No scenario showed a wrong byte or a page with two holders. Three had findings, and nobody has traced them:

- Under churn, two puts of two copies with a deadline of 1 s called the pool full.
- Among repeated losses, one read of a pair gave `Unreachable`.
- With a lone warden, a list twice showed a large parcel that a read had called `Gone`.

## A planted bug that was caught only sometimes

`a_draining_server_keeps_its_copy_while_the_other_is_repaired` caught `drain-stops-a-streams-repair` in one full check, and passed with it in the next. By reading, it had two ways to do so, of which we have not reproduced either.
It slept for 12 s until a stopped server would count as failed, but the keeper counts 10 s from its own next look, and a refused write delays that look. Until then the drain itself moves the copies.
And chance decided how many chunks lacked a copy on the third server: as few as 2 of 24, in 30 runs.
Now all chunks do. The planted bug is pinned to a second test, which removes the server and needs no sleep.

`repair-returns-to-a-slow-server` also survived one full check, since its test depends on which server chance picks. That is our guess. The test stays, and the bug is now pinned to a unit test.

## Cost

e47feb22 and d2bb3f7f ran `keelring-lab parcels --copies` in turn, three times each, on a virtual EPYC with 32 cores. These are medians in ms, for one copy unless stated.
The likely cause is [the checksums](../bug-damaged-parcels-were-read.md), with their smaller parts.

| | e47feb22 | d2bb3f7f |
|---|---|---|
| Put of 8 MiB | 4.4, 5.8, 4.9 | 6.9, 5.8, 8.1 |
| Read of 8 MiB | 5.2, 5.4, 5.4 | 6.0, 5.9, 6.0 |
| Put of 64 MiB | 22.1, 23.0, 22.2 | 31.5, 27.7, 28.7 |
| Put of 64 MiB, two copies | 27.9, 29.8, 29.7 | 39.0, 38.4, 40.2 |
| Read of 64 MiB | 17.6, 20.4, 19.3 | 27.7, 22.6, 24.7 |
| Free of 64 MiB | 2.9, 2.9, 3.2 | 5.2, 4.4, 5.0 |

## A move that was too quick to interrupt

`keelring-outsider changes --copies` failed with "no move was interrupted" in two of four runs on a busy machine. It looks for a warden that has sent a MiB on its open connections.
A trace showed 3 MiB passing between two looks, and a porter closes its connection when it is done. A longer window did not help. The run now repeats its drain, up to ten times, until it has killed a mover.
