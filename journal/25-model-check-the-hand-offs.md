# Model-check the hand-offs between threads, with loom

**Status:** adopted, in `0ca61ff` and `515267f`. The method stands. The structures that are named below have been replaced by [the one cache](40-one-cache-with-no-state-in-the-workers.md) and the new table of C handles,
which have models of their own.

## The problem

The simulator has one thread, and x86 hides most mistakes of ordering. So nothing tested
what passes between the workers and the background thread.

## The options

The first two options were compared only on paper.

| Option | Result |
|---|---|
| Real threads only | x86 hides most mistakes of ordering. |
| shuttle | It treats every atomic as sequentially consistent. Not built. |
| loom, as it comes (`0ca61ff`) | It missed a planted bug. |
| **loom, with every access made to conflict, up to three preemptions** (`515267f`) | It catches that bug, in 11 s. |

## The choice

`crates/keelring/tests/handoff` compiles the shipped reserve, chute, bin, signal, leases and flushes against
loom, and `crates/ffi/tests/entry.rs` does so for a C handle's record. `--cfg loom` would change Tokio too,
so the files take their atomics from `super::sync`, and the tests include them by path. We chose loom over
shuttle because shuttle treats every atomic as sequentially consistent.

**Each ordering must earn its place.** The tests' atomics know their caller's line. After the models pass,
they run again with each ordering in turn made `Relaxed`, and one must fail. That found an `Acquire` that
nothing needed, and another that a model had been too small to need.

## Wrong guesses

**The first models checked less than they seemed to.** We planted the textbook bug in the reserve, claiming
before copying, and every model passed. Loom 0.7 remembers only an atomic's last access. If two threads load
it and the second then stores, the store is never tried before the first load, so the ring had never lapped.
Now every access first touches a counter, which makes all of them conflict. Four of the six tests then ran for over a
minute, so they stop at three preemptions (11 s; `LOOM_MAX_PREEMPTIONS` sets more). The planted bug is caught.
So were a chute that leaves a chunk early, and a grab that ignores an untold loss.

## What the models found, and what they miss

**What reading the code for the models found** (429199c):

| Bug | Shown by | Fix |
|---|---|---|
| A loss took three stores. A `flush` between the last two succeeded, though its pages were gone and nobody had been told. | `a_flush_never_hides_a_loss`, on a copy of the old steps | One word for each server. |
| A batch grab that waited for its last pages handed out its first ones, after their server or lease had gone. | `a_slow_grab_leaves_out_...` | It checks them again before it succeeds. |
| Dropping a page in a thread-local's destructor aborted the process, in the `thread_local` crate. That crate also numbers threads under a lock. | `a_page_may_be_dropped_while_its_thread_exits` | `PerThread`. |
| The background thread could miss both a refused grab's wish and the word that it left. | Reading only | It reads them in the other order. |

One race stays on purpose: a return and the request to ring for it can miss each other. The page then waits for the
next renewal, which is cheaper than a fence in every return.

**Not covered.** The models repeat the order of steps in `grab_one`, `flush` and `gather`; they do not run
those functions. The eventfds, `PerThread`, transfers and the C table's blocks have only tests with real
threads. Loom does not let a load see a later store, so it cannot show that a cell is read before it is
overwritten, although it needs the same two orderings for another reason.
