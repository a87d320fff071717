# A store takes a dry ring for a full server, and waits for no proof

**Status:** adopted. It replaces the part of [147](147-one-server-and-no-wait.md) on how a store learns that the pool is full.

## The problem

A store called a server full only when a grab was refused as empty, and that needs a proof that no client has a spare page.
A pool that is nearly full seldom allows that proof, because the callers themselves keep taking and returning its last pages.
Until the proof came, the grab said "contention", which never ended the call. Spark's plug-in met this first.
Also, the time spent on all servers but the last did not count against `full_wait`, so a wait of 1.5 s took 2.6 s in the simulator.

## The options

| Option | Why it lost or won |
|---|---|
| End the call after so many grabs that met contention | On paper only. A slow server with free pages would count as full. |
| Compare the ring's depth with the chunk, and take nothing | On paper only. The counters show neither skipped batches nor how long a batch is. |
| **The driver says when a search found no batch for this client** | Chosen. A slow server has no such finding, and so is waited for. |

The finding stands for the back-off that follows it, so a caller that comes meanwhile is refused without a round trip.
The refusal is "too few pages". Promise 3 still allows "empty" only after a proof.

The price is that a call with no wait can be refused while the pool's last pages lie in other clients' reserves.

## What was measured

Four clients with two threads each put 700 pages with no wait, at four servers that had about 70 free pages each.
The nodes ran in the test's process, over TCP, on a machine that was overloaded. Each side ran once, with 40 calls.

| | Before | After (79f096a) |
|---|---|---|
| `one_server`, slowest call | 4.5 s | 62 ms |
| Any server, fastest and slowest call | 4.2 s and 8.3 s | 1 us and 32 ms |

## What the first versions got wrong

The simulator's suite `last-pages` found all three.

- Only servers with an open validity window counted. That window can close after 250 ms of silence, so in 46 of 400 runs a call was
  refused although a server with room answered within 400 ms. Such a server is now waited for until the window has been closed
  for the 2 s of a pause. A server whose session had ended was not waited for, which [was a bug](bug-restart-made-a-pool-full.md).
- A grab from all servers needed all rings to be dry at once. Other calls' returns kept voiding the findings, and 9 of 4,000 runs
  were refused over 300 ms late. A ring now counts if it was dry at any moment since the call last got pages.
- A patient call slept between its grabs. In 1 of 4,000 runs its last page arrived during that sleep, and the policy gave all
  the pages back as unused. The call now sleeps only after it has returned pages for others to have.
