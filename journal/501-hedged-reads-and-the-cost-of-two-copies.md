# 501. Hedged reads, and what two copies cost

## The problem

A read of a silent server waited for the whole outage. With two copies it should go to the other within milliseconds. A large put with two copies should get half of one copy's rate, and a read all of it.

All figures are from `keelring-lab parcels --copies`: one thread, four TCP nodes and a warden, on four cores of a machine that others were loading. One copy and two alternate at random within a run. Each cell has three runs.

## The hedge

| Option | Why it lost, or won |
|---|---|
| READ both copies at once | It halves the rate of large reads. |
| Race a second READ against the late one | Both need a buffer, so the winner's bytes must be copied. |
| A short deadline for the first attempt | A large read that is moving well would be given up. |
| **Give up a READ that makes no progress, and begin again at the twin** | A channel can already let go of a READ's memory and drain the reply. The server is then noted as late until it is heard, so only one read pays. |

A READ may stall for 2 ms, two usual round trips, and 5 ns for each byte. The call's age is added, so two slow servers cannot make a call alternate for ever.
An open parcel keeps one copy of each part, and is opened again when the twin's server looks much quicker.

The worst of 8,000 reads of 64 KiB, 2,000 a second, timed from when each was due, in ms:

| One server is | One copy | Two copies |
|---|---|---|
| healthy | 1.9, 3.2, 58 | 11, 1.3, 10 |
| stalled for 20 ms in each 100 | 20, 37, 44 | 30, 5.6, 5.7 |
| stopped for 2 s | 2,004, 2,003, 2,009 | 53, 1.3, 2.1 |
| killed for 2 s | 2,831, 2,957, 2,927 | 8.3, 2.6, 1.5 |

The machine alone caused up to 58 ms, as the first row shows. The faults follow each other on the same open parcels, so most had left the server by the third. A hedge itself shows as the 5.6 ms of the second row.

## The put

The rate with two copies, as a share of the rate with one:

| Change | 8 MiB | 64 MiB |
|---|---|---|
| One plan writes the first copy and then the second | 0.50, 0.47, 0.48 | 0.43, 0.43, 0.42 |
| Both copies of a page leave together, and pages come from the fullest reserve | 0.50, 0.50, 0.45 | 0.46, 0.44, 0.53 |
| Random servers again, and from 2 MiB on each server's I/O thread writes | 0.65, 0.51, 0.60 | 0.83, 0.83, 0.73 |

We first blamed the waits for refills. Choosing the fullest reserve gained nothing clear, and reads of such parcels were up to 29% slower than of one copy, so it went again. We did not time the two halves of that row apart.
The real limit was the one thread that copies bytes into sockets, which can never beat a half. The gain needs spare cores.
A call that Ctrl-C may end, as on Python's main thread, keeps its bytes on its own thread, and so stays at the second row.

The medians of the last version, with one copy and with two, in the first of those runs, in microseconds:

| | Put | Read by reference | Free |
|---|---|---|---|
| 64 KiB | 541; 1,059 | 205; 224 | 480; 667 |
| 1 MiB | 1,900; 2,811 | 601; 625 | 587; 796 |
| 8 MiB | 4,240; 6,541 | 3,018; 2,297 | 1,698; 2,087 |
| 64 MiB | 22,990; 27,545 | 12,941; 11,669 | 2,577; 3,923 |

A small put takes twice as long, because its two roots are sealed one after the other. All of this was measured before puts began to claim their slots during the write.

## One copy

In turn with 916cbd94, one thread, 64 KiB, medians in microseconds (`keelring-lab parcels --clients 1 --threads 1 --parcels 100 --len 65536`):

| | 916cbd94 | With shelves |
|---|---|---|
| put | 560, 567, 704 | 561, 589, 647 |
| free | 415, 421, 498 | 503, 527, 562 |

The free pays a round trip to ask for a move. The READ could ride on its last step, which we have not built.
