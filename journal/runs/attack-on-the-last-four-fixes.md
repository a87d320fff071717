# An attack on the last four fixes, and the history check of 4c6ee385

An independent tester tested commit 4c6ee385 on one busy machine, with real nodes, clients and Dask workers as separate processes. The control was 6f40454a, from before these fixes. The tester advises keeping all four.

## A read of a parcel asks the witnesses

**A server that falls silent can fail other parcels' reads in the same call, if the deadline is under about a second.** This is now [a known issue](../bug-restored-server-answered.md#a-silent-server-can-fail-a-hasty-read-of-other-parcels).
A client read three open parcels from three servers in a loop, and one server was paused or cut off. With deadlines of 0.5 and 0.9 s, all three reads failed in 15 of 18 trials, and in none of 18 in the control.
The committed test reads by reference, and makes up to 20 trials. It showed the symptom in five runs of five, but also in four of seven in the control. With deadlines of 1.2 s or more it was never seen.

The fix also has these costs.

- A read of an open parcel takes three round trips instead of one. At 0.1 s away, a deadline of 0.2 s failed all of eight reads, and none in the control.
- A read waits for the client's background thread. When that thread was stopped for 1.5 s, the read took as long, and with a short deadline it failed. The control answered at once.
- Crowds of 48 and 200 threads made a third to a half as many tiny reads through links of 250 kbit/s and 1 Mbit/s. No read failed, and no lease was lost.

A reset of the connections failed no read. Nor did a paused witness, which cost at most 50 ms. A forked child got `Forked`, and its parent kept reading.

## The other three fixes

- **A member without tokens** slept through a rolling upgrade, and woke beside a paused or dead server. It kept a dead fellow's parcel for five keep times, where the control lost it after 8 s. Its close did no harm to a new group of the same name.
- **Hanging handshakes** no longer kept working channels idle. A write took 10 ms in both runs, and 28 s in the control.
- **Dask** kept every row in three plans that lost a fifth in the control. Of 30 random plans, 28 were right, and two could not be judged.
  One plan became worse. It joins persisted delayed partitions with their lazy siblings, while the lazy twin of the first frame exists, and now computes the persisted ones again. So did 8cd8b781, and the README lists this.
  Three plans still mix two runs of a random source, as they did in 8cd8b781 and do in Dask's own shuffle. In two of them the client merely holds a future for a delayed partition, so the README's entry now says that too.

## The history check

All 13 jobs held, and each ran once.

| Job | Seeds | Result |
|---|---|---|
| `parcels` | 998001, 998006, 998011 | Clean |
| `joins` | 998002, 998007, 998012 | Clean |
| `operator` | 998005, 998010, 998015 | Clean |
| `transfers` | 998016 | Clean |
| A grab and a read after an instant restore, and an idle reader's read | None | All three were refused, as they must be |

Seed 977301 of `parcels` had twice left calls unserved on an earlier build with the first fix. In the record that was kept, a client was cut off from both witnesses, and its page transfers still failed 1.0 to 1.2 s after their server's pause had ended.
That fits [a known issue](../bug-slow-witness-delays-a-return.md#what-is-still-open). The seed was clean in two runs of 4c6ee385. In one of two runs of the control, a read of a parcel went unserved after all three nodes had restarted, while one was still down. That was not examined further.

## What was not tested

RDMA, the full size and the rest of the check were not run. The Python package had an older native library, so Dask did not use the new reads.
