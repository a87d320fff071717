# A stream keeps its own copies, and leaves a draining server

## The problem

The loss of any server destroyed every long stream, and an idle stream held up `server remove` for as long as it lived.

## The design

A stream dies with its owner, so only the owner needs to know where its chunks are. A move reads a chunk, checks it, writes it to fresh pages, and swaps a pointer. The pool's formats and the wardens take no part.

| Who moves the chunks | |
|---|---|
| The owner's next call | An idle owner makes none. |
| The background thread | Gigabytes of copying would delay its renewals. |
| **One more thread, while the client has streams** | Chosen. It compares a few counters twice a second, and looks at the streams only after news. |

## Traps

- **The notice of a lost lease goes to exactly one grab.** If the mover's grab took it, a holder of plain pages would never be told. If an append took it, a job with two copies would fail after all.
  Taking the notice and putting it back leaves a gap in which a user's grab succeeds. Using only other servers cannot repair a pool of two. So these grabs pass the notice by. Their pages never reach a user.
- **An idle reader holds pages.** Its finished reads owned the chunks that it had read ahead. Reading without owning them would trust a checksum against another holder's bytes. The read's waker now lets the pages go.
- **An idle writer holds pages** in writes that nobody has waited for. The mover collects those.
- **A small job borrows from two servers,** which may share a rack. The second copy then goes to a server where the client only stands by, and after that to any other.
- **A loss is counted just before its lease ends,** so one round after fresh news is not enough.

## Measurements

A stream of 2 GiB from Python, at 025cb78a. Four node processes and the client shared three cores of a busy machine, over loopback TCP. Each read of 512 KiB was timed and compared.

| | |
|---|---|
| Writes with one copy; with two, in turn | 3.2, 4.2, 4.8 GB/s; 2.9, 3.1, 3.3 GB/s |
| Reads with one copy; with two | 4.2-4.6 GB/s; 4.4-4.6 GB/s. The worst took 1.4 ms. |
| The worst read while a node is stopped by SIGSTOP | 6.0, 6.9, 7.5 and 7.1 ms |
| From `server drain` until `next_drain` says so; until `server remove` has succeeded, after moving 1 GiB | 0.7 s; 1.7 s, once |
| From the silence of one server of three until its 1.3 GiB have two copies again | 12.1 s, of which 10.7 s are waiting, once |
| The worst read just after a second node was then killed | 49 ms |

At that rate the 60 s cover about 40 GiB for each client. The mover copies one chunk at a time, so a real network will give less. That was not measured.

The simulator does not run streams. Their five planted bugs are caught by tests on real nodes.
