# 1430. Where a repair's time goes

**The problem.** [Between machines](1320-faults-on-separate-machines.md) a repair moved 50 MiB/s, on links that carried over 400. The aim was half of the link's rate.
Every byte enters the leader once and leaves it once, so the limit is the link's rate each way.

## The set-up

[A script](runs/repair-rate/run) starts eight servers and three wardens, in TLS. The kernel had no netem, so the wardens' traffic passes [a relay](runs/repair-rate/link.c), with 5 ms for a round trip and one queue of 420 MiB/s each way.
The relay loses no packet, and hides TCP's own window. [An example](../testing/lab/examples/copy_rate.rs) fills the pool with random pairs, times the loss or the drain of the fullest server, and then compares every parcel.
A rate counts from the first new copy until the leader says that all are whole.

All of that ran on four cores of a machine with a load of 50 to 80, so the figures are rough. The old build has link-time optimisation, and the new ones lack it.

## The old mover waited for round trips

It repaired pairs of 8 MiB at 58 MiB/s, much as on the real machines. The leader's thread was idle for most of the time. These are the seconds of a typical round, from timers that were added for one run.

| Phase | Old: 480 MiB | New: 1,450 MiB |
|---|---|---|
| Copy | 5.6 | 5.1 |
| Hold, name and free | 0.3 | 0.2 |
| Check | 0.2 | 0.05 |
| Index | 0.9 | 0.4 |

Of the old copiers' time, 55% went to READs, 28% to WRITEs, 6% each to batches and seals, and 5% to the parts' bodies and the shares.
**All four read the same source, through one window of 1.1 MiB.** That window is emptied before it is filled again, so it carried about 1 MiB in two round trips. Each copier then wrote its step before it read the next.

## The changes

Each row includes those above it, and is one run. The sizes are those of the parcels, and the figures are MiB/s.

| Change | Repair, 8 MiB | Drain, 8 MiB | Repair, 64 KiB | Repair, 4 KiB |
|---|---|---|---|---|
| None | 58 | 51 | 63 | 11 |
| 1. A copier has up to four steps under way, and the leader's window grows to 9 MiB. A step's buffer is sent as it came. | 129 | | | |
| 2. Eight hosts have copiers, of which four move pages at a time. The sources take turns. The check and the indexes are done side by side, and several seats free a drain's parts. | 225 | 184 | 147 | 21 |
| 3. A host whose copier mostly waits for round trips gets up to four. | 209 | | 172 | 26 |

The parts of row 2 were not timed apart. The simulator gives four changes by themselves, in [its own time](../testing/sim/src/suites/groups/rates.rs):

| Without | With it | Without it |
|---|---|---|
| Several steps under way | 10 s | 19 s |
| The wider window, in the same scene | 10 s | over 13 s |
| Several copiers on a host, for 500 groups | under 10 s | over 20 s |
| Several seats that free a drain's 4,000 parts | 14 s | 22 s |

These runs are of the final code, but for the last two, which lack only a renaming.

| Workload | Round trip | Old | New |
|---|---|---|---|
| A repair of 8 MiB parcels, three times in turn | 10 ms | 47, 47, 48 | 174, 157, 164 |
| A repair of 500 groups, with 64 KiB parcels | 5 ms | 12 | 56 |
| A repair of 8 MiB parcels on three servers | 5 ms | | 191 |
| A drain of 16 KiB parcels | 5 ms | | 93 |

So large parcels reach about half of the link's rate at 5 ms, and 40% at 10 ms. **The aim of 16 GiB in 60 s is missed here.** After 13 s of silence that needs 350 MiB/s, and 210 MiB/s give 9.6 GiB.

## What bounds the harm

- The pages under way still grow only while WRITEs take under 50 ms, and the window only while it is emptied in that time. On a narrow link nothing overlaps.
- At most 16 MiB of pages are under way.
- Further copiers take at most an eighth of a server's free seats. A host with under 128 MiB free has only one.
- Only step 1 of a round has changed its order, and that step decides nothing. So [the model](../testing/models/moves.pml) is as it was.

**The cost.** Behind a link of 25 MiB/s, the wardens' slowest answer during a repair took 610 ms, against 377 ms before. The rate there was 10 MiB/s, against 8. On the wide link at 10 ms, that answer took 104 to 127 ms, against 69 to 75. A leader that dies can leave up to 32 seats of one server to a reclaimer.

## What was not built, and wrong guesses

- **Reused buffers.** [An earlier profile](1063-why-copies-are-slow.md) blamed page faults. Here they were about 3% of the leader's thread, and the cipher was 12%.
- **Sessions of its own for each source.** They would have needed their own care for narrow links, which the paced window already has.
- **Every warden copies.** That is needed only beyond one link, or one thread.
- At 2 MiB/s neither build ended a repair of 62 MiB in 300 s. The three wardens' scans probably fill such a link, which they share here. We did not measure that.

## What still stands in the way

- **The leader's one thread** took about 2.7 s for each GiB on this busy machine. That allows under 400 MiB/s.
- **The 16 MiB under way** were all in use at 5 ms, and a load took 190 ms to pass. More were not tried, since the relay and the nodes shared the leader's cores.
- **Nothing is copied between rounds,** which takes 0.7 s in every 6 s.
- **Small parcels wait for seals.** A seat seals 32 parts of one group in about four round trips. For parcels of 4 KiB that is three quarters of the copiers' time, and each part's body is also read four times.
- **Many groups** are slower still, since a commit seals into one share. Before change 3, 1,000 groups with ten parts each were repaired at 36 MiB/s. A commit for several shares would change the seal that clients use.
- **A round's first load is carried by one copier, and its steps begin small.** At a round trip of 100 ms that load is the whole round, and a repair in the simulator moves under 1 MiB/s.
