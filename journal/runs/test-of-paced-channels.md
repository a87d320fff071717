# A test of paced channels, and of a busy member's keep time

An independent tester tried to break the fixes for [many channels](../bug-many-channels-starved-renewals.md), for [a round that outlasted a run](../bug-own-pauses-shortened-the-turns.md#a-round-that-outlasted-a-run), and for [two waits that the guess outlasted](../bug-trains-of-pauses.md#two-waits-that-the-guess-outlasted).
The tester used the programs of commit 6f40454a as separate processes over TCP, with commit e5d3abc4 as the control. A relay in user space made the links slow. The machine was busy, and most cases ran once.

## What held

- The cases that first showed the bugs kept every lease and group, in ten runs of ten. The three runs with a guess during a format or a store of the settings also held.
- No transfer gave wrong bytes or hung while nodes were paused or killed, the client was paused, or packets were late.
- On loopback, steady transfers from 8 to 48 threads were no slower.
- A member of 100 groups kept its keep time of 4 s through jitter, late packets, pauses and restarts.

## What broke

If new connections hung while the open ones worked, transfers waited for 28 s or more beside idle channels. That happened in three runs of three, and the control took 10 ms. It is [fixed](../bug-many-channels-starved-renewals.md), and three more runs took 10 ms.

## What the fixes cost

| Case | Before | After |
|---|---|---|
| The mean time of 48 writes at once after a rest, on loopback | 0.5 ms | 1.0 ms |
| The mean time of 8 such writes, 50 ms away | 51 ms | 105 ms |
| Transfers of 48 threads in 15 s, 300 ms away | 424 | 399 |
| The same, just after the round trip has grown to 300 ms | 424 | 280 |
| The same, with up to 600 ms of jitter | 376 | 268 |
| The longest transfer in that jitter | 3 s | 10 s |
| Until the pages of a dead member of 100 groups are back, if it was 100 ms away and its connections had been reset every second | 5 s | 38 s |

## What was not tried

The tester did not try RDMA, or a link with real packet loss, and only read the code for threads that stall.
