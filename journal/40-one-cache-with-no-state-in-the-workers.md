# One cache, with no state in the workers

**Status:** adopted in 006a8d3, in `crates/protocol/src/client/cache/`. It supersedes the hand-off of
[decision 08](08-no-thread-waits-for-a-worker.md) and [decision 30](30-each-side-frees-its-own-memory.md), and keeps their rules.

## The problem

The code between workers and the background thread existed three times: in the library, in the simulator and in the Redis peer.
The simulator's copy lacked early refusal and put-back, so no planted bug could be put there.

The library's copy had four defects of its own.

- A thread's first return allocated a queue, and its first use of any thread-local variable called `malloc`.
  On full cores those calls [took up to a second](74-warm-calls-touch-no-fresh-memory.md).
- An all-or-nothing grab moved pages into its caller's buffer as they came. Two such grabs kept half of the pool
  each until their deadlines, and a third client was refused 1,045 times of 1,045.
- The list of flushes in progress grew throughout an outage.
- A reserve had room for 65,536 pages, which a client with a seventh of the fleet's load uses in 70 ms.

## Options

Only the chosen rows were built. The others were rejected on paper, for the reasons given.

| Question | Option | Why or why not |
|---|---|---|
| Where do returns go? | A queue for each thread, as before | It needs thread-local state, and the worker must allocate when the queue grows. |
| | One ring with a shared tail | A worker that stalls between drawing a position and filling it leaves a hole that the consumer must remember. |
| | **A set of cells, filled by CAS** | Returns have no order, so any vacant cell will do. The background thread provides a cell for each page before a worker gets that page. |
| Where do grabs come from? | A small stock for each thread | It is the fastest when hot. But trimming, a lost lease and a true `Empty` must then all reach into every thread's stock. |
| | **One ring for each server, which doubles when needed** | One CAS for each grab. Threads that race move to different servers' rings (5b6d43e). |
| Which clock checks the validity window? | `CLOCK_BOOTTIME`: 26 ns | It counts suspended time, but was the largest part of a warm grab. |
| | `CLOCK_MONOTONIC_COARSE`: 4.4 ns | It stops while the machine is suspended, so a page of an expired lease could be handed out. |
| | **The time-stamp counter: 10.5 ns**, checked on both sides | It overlaps with the CAS (10.7 ns together) and touches no memory. Any doubt goes to the exact clock. |
| Where does a large grab gather? | In the caller's buffer, as before | Nobody else can use or trim those pages. |
| | **In the reserves, until they suffice** | The policy sees the pages, and can give them back. |

The clock's figures are loops of five million calls on an AMD EPYC virtual machine.

## The choice

The cache takes its clock and its wake-ups from a `Platform`. A grab is a state machine that is polled, so the library
sleeps on a futex between polls and the simulator on virtual time. The price is 8 bytes of resident memory for each page
at the client's highest holding, which the process keeps for its next client.

A large grab may gather pages at dry rings for 0.9 s, which is long enough for every other client to give up its
reserves. Then the client gives the pages back, and fetches none for such grabs for a random 0.9 to 2.7 s.

## What the simulator found in the first hour

- A client kept a dry server's pages because its other servers had plenty. A client that could reach only the dry server
  then never got them (3 of 5,000 seeds of `pools`). Unused pages of a dry ring are now always given back.
- A refill that was ordered from a server which then fell silent was not ordered again until the next tick, so a grab
  waited 300 ms beside free pages (2 of 2,000 seeds). The planner now reviews when a server becomes suspect.
- With `Policy::reuse`, pages that were already due were held back.
- Two threads that raced each other for all-or-nothing grabs each kept half.

## Wrong guesses

- We expected all threads to spread over the servers' reserves by themselves. They gathered at whichever reserve was
  refilled last, and one client of 16 threads fell from 5 to 10 M pages a second to about 5 M.
- The count of unreported losses first rose after the lease had changed. A flush could then succeed on the next lease
  with the loss untold. The old design's model-checking test had a case for exactly that, which is how we noticed.
- We first counted a large grab's 0.9 s from when it had pages. Several such grabs then hoarded one after another (c49daa5).
