# The outsider must not wait for a core

**Status:** stands; some findings are open. [The log](runs/independent-check-at-full-shape.md) has every run.

## The problem

The independent check failed at Tidewell's full shape, and nobody could say whether Keelring, the harness or the machine was at fault.
So the harness now gathers evidence that excuses nothing. It records what the kernel counted for each slow grab, where an overdue grab's thread sleeps,
when a core was withheld, and when a proxy stood still.

## What the evidence showed

**A dry pool fills the machine.** With 64 clients, the background threads used about 0.45 cores in calm, and 3 cores while all workers hoarded. The nodes then used 1.1 more.
Those threads run at nice -20, so at ten times that size every ordinary thread waits, and the harness was made of ordinary threads.

| Old failure | Cause | Evidence |
|---|---|---|
| The evictions and double holds of [run 19](runs/independent-check-final.md#every-run) | A starved proxy is a cut link that the judge does not know of. | The same load gave 54 evictions and 28,852 double holds. The five printed evictions struck clients behind proxies that had stood still for 4 to 37 s. With prompt proxies it gave none, in three runs. |
| Run 22's `not_serving` behind the proxy | The same. | That load gave 7, with the proxies standing still for half of the time, and then none. Run 22's own record is gone. |
| Run 20's abort | The harness started a node before the killed node had ended. | It recurred twice, and never since the harness waits. |
| Grabs that were up to 1.1 s late while holdings grew | Probably the workers' own arrays, which are now grown before the call. | No run here had a `hung` grab, although the judge is now stricter. The old cases were not reproduced, so their cause is not shown. |

**`late_return` is Keelring's.** Clients whose workers had made no call for 1.5 s took pages from the ring. Their own statistics showed it: reserves went from 0 to between 409 and 981 pages,
while every outbox was empty and the only client that asked was refused. Our first guess was that a paused client had claimed those pages, because its stop came late. The failure outlived that fix.

## The changes to the harness

No limit, rate, seed or step of the acts changed.

- The proxies and the script run in real time, and a node starts at the priority that it gives itself later. On three cores the script had fallen 25 s behind, and it now keeps its times to 10 ms.
- A pause stops each thread. A signal to a process waits until its main thread gets a core, and the background thread worked on meanwhile.
- `hung` subtracts only the wait for a core in the grab's own run. It used to subtract the waits of about sixteen earlier runs too.
- `starved` is judged. The act `lull` times returns where few faults excuse them.
- One run can be spread over several machines. Each plays the same timetable and strikes its own processes, and the first merges the records by measured clock offsets.

We rejected two other remedies on paper. Counting a stalled proxy as a cut would excuse most of a run. Lowering the clients' priority would change the load.

## What is open

- **The check is not clean.** A first fix for idle clients, in 160b6cd, did not end `late_return`: all six full runs of that commit had it. Their reserves were not recorded, so the same cause is an inference.
  [Decision 248](248-idle-clients-leave-the-last-batches.md) has the cause that a smaller run showed, and its remedy.
- Two runs that were starved for 20 s and more had `untold`, each in one printed client. A worker that hears of a loss, and is killed before it gets a core to write that down, would look so.
  Five runs that tried to provoke it were clean, so that is a guess. The judge now prints when the client was told and when it was killed.
- Full runs 1 and 8 had `not_serving` for the whole fleet, in an outage while all hoarded on full cores. Full run 4 aborted. Neither cause is shown.
- A spread run has been tried only as seven shares on one machine.
