# 471. Sessions run on a small event loop, and Tokio is its guest

**Status.** Stands.

## The problem

A client's background thread wakes about fifty times a second at the peak, with cold caches each time. Tokio had 6 to 7% of that thread's time, spread over some sixty functions of which none had 0.4%.
A trace also showed 4.1 system calls for each send, where three are needed. The timer for a silent node put a timeout on every wait, and the protocol's timers set a timerfd twice in each visit.

## The options

Two or more fleets ran Tidewell's load at once through C, one for each version.

| Design | The background's time | |
|---|---|---|
| 1. Stay on Tokio, and trim the transport | −3.1%, −3.4% | 32 clients in each fleet. Kept. |
| 2. A loop of our own, with Tokio as a guest | a further −1.5%, −5.5%, −4.9% | 160 clients in each fleet, on 32 quiet cores. Chosen. |
| The same, once visits had been cut to about two lists | −4.6%, −4.0%, −8.5% | 24 clients in each fleet, on three busy cores. |
| 3. Port everything off Tokio | not built | The same steady path as 2. The handshake, the wardens and every test that dials would have had to move. |
| 4. Block in `recv` while a reply is due | not built | It saves one call in three. But a silent server would hold up the others. |
| 5. `async-io` or `async-executor` | not built | They have a reactor thread for the whole process, and queues that a stalled worker could hold up. |

**Design 1** reads each reply straight into its own buffer, keeps request heads in one buffer, and has no channel for each list. That leaves two of the transport's four allocations for a list: the reply, and the boxed future that `Session::post` gives.
It also reads `/proc/thread-self/schedstat` once in 4 s, where each server's listener had read it every 2 s.

**Design 2** is `keelring_verbs::event_loop`. It waits in one `epoll_pwait`, whose timeout is the first timer. A wake-up sets a bit, so no thread can stall the loop in mid-push.
A future that needs Tokio's sockets or timers is wrapped in `with_tokio`. While one exists, the thread sleeps in Tokio, which watches our epoll.
We first meant to run our loop inside Tokio. Then a forgotten wrapper would have hung a timer silently. With Tokio as the guest, it panics at once.

| Each second, for one client at the peak | Before | After both |
|---|---|---|
| Sends | 39 | 43, with another ledger |
| System calls | 161 | 141 |
| System calls for each send | 4.1 | 3.25: a send, a wait and a read, and one wait for each visit's timer |
| Context switches for each send | 1.28 | 1.24 |

An idle client with four servers takes 0.13% of a core.

## Wrong guesses

- We expected 8% from design 1, and as much again from design 2. A hop between two tasks costs next to nothing, because the first hop has warmed its code. Only removing a whole subsystem removes cache misses, and the next code to run then pays some of them.
- A profile had put "Tokio and futures" at 16%. Over a third of that is the protocol's own code, inlined into the combinators, and it stayed.

## What it costs

Five percent is little for that much code, and the gain hardly grew when the visits became shorter. We keep the loop because every client pays that share for as long as it runs.
The loop has about 600 lines without its tests, and replaced about 170. A wait does not count time in which the machine is suspended, so a timer can then be late by its own length. That is no worse than a pause that begins just before the timer.
