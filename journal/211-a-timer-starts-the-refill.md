# A timer starts the refill

**Status:** adopted, in `crates/protocol/src/client/policy/`. It amends 175.

## The problem

`scarce` and `wide` missed 0.11 to 0.34% of their grabs on real machines, although they refused almost none. So the misses were slow grabs.
The model counted 15,000 wake-ups of background threads a second in both workloads, against 3,800 at the peak. Of 11 million calls a second, that is about the share that missed.
A worker that wakes the thread makes a system call inside its grab, and the woken thread often takes its processor.

`bursts` was the other problem. It refused up to 0.5% of its grabs, and 7% when the servers answered later.

## The options

Commit 38493b6 has every variant behind the variable `X`.

- **Timer.** The client knows its rate, so it sets a timer for the moment at which its reserves should run low. A worker wakes the thread only if the timer is late.
- **Lead.** The window and its watermark grow by the pages that workers use during one refill, as the reorder point of an inventory does.
- **Idle servers.** A further refill goes to a server that has none under way, and workers ask for it as soon as the first refill is too small.

The next figures are from a throwaway test, which ran the standard cases of the model with a sixteenth of the fleet and longer round trips. Each is one run.

| | None | Timer | Lead | Lead and idle servers |
|---|---|---|---|---|
| Wake-ups a second, at the peak | 69 | 10 | 81 | 84 |
| The same in `scarce` | 762 | 156 | 678 | 678 |
| Refused in `bursts` with round trips of 14 ms, % | 0.044 | 0.035 | 0.010 | 0.005 |
| Most reserved in that case, % | 3.5 | 3.5 | 4.1 | 4.0 |
| Most reserved in `large` with round trips of 10 ms, % | 3.5 | 3.9 | 4.6 | 4.9 |

On 32 machines, in turn, with records from 30 of them. The host of one server stole 80 to 190% as much processor time as that server used.

| Refused in `bursts`, % | None | Timer | Timer, lead and idle servers | The same without the hedge |
|---|---|---|---|---|
| First round | 0.90 | **23.5** | **26.1** | 7.2 |
| Second round | 0.31 | 1.1 | 6.0 | 6.0 |
| Servers 6 ms later, that server replaced | | 0.82 | 0.25 | |

With the timer, `scarce` missed 0.041% and `wide` 0.10%.

## The choice

We kept the timer, and dropped the rest (d9add5e). The lead helps against delay, but it breaks the bound of 4% on reserves, and it did much harm while a server was short of processor time.

The timer that we tried let workers wake the thread a little later than before. That may be why it refused more than "none". So the timer that we kept leaves the workers' level as it was, and aims above it.
Refills are therefore up to a third smaller. Beside a lossy server, the model makes a quarter more round trips for that reason.

## Why bursts are refused

We had blamed the refill time, but the model refuses only 0.04% with round trips of 14 ms. On the real machines a server's traffic passes through two processes of the virtual network, which used 72% and 65% of a core during `bursts`.
A burst ends with returns at twice the mean rate, just as the next burst begins. When the host takes processor time away from those processes, the server's link is slower than the load. Asking for more pages then only lengthens the queue.
That is our reading of one profile, and of the figures above. A page costs 16 bytes on its way into a server, so fewer bytes are the next thing to try.

## Two smaller changes

- A take from a slow server no longer stops a hungry client's polls of a near server. Of several slow servers, the client asks the fastest. About one seed of `parcels` in 4,000 had a late return from those two causes.
- A caller that has stopped asking keeps only the pages of its expected retry from a dry ring.
