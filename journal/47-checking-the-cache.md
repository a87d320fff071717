# Check the cache with loom, with rivals, and with planted bugs

**Status:** adopted in `5d5c137`, `7e25af9` and `8c517dc`.

## The problem

The one cache replaced three clients, and the old models of the hand-offs between threads went with them. No planted bug was in the cache. The simulator
ran the cache on one thread, where nothing could come between a grab's look at the reserves and its pops. So no simulated grab ever had to put pages back.

## The choices

These choices were made on paper.

| Question | Options | Choice |
|---|---|---|
| How does loom learn that sequentially consistent accesses are ordered? | An empty function in the shipped code, which is a fence in the models. Or the models' atomics add that fence themselves. | The second. With the first, relaxing those accesses could fail no model. |
| How does a simulated grab get raced? | Make every pop a point at which the task can be suspended. Or run a rival inside the platform's `cycles`, which a grab calls between its look and its pops. | The second, because it needs no change to the shipped code. |
| How is a lost wake-up noticed? | By a time limit. Or by a rule: a call that succeeds after a sleep must have been woken. | The rule holds in every suite. Scripts with time limits cover the background thread's wake-ups. |

The models in `crates/keelring/tests/models` cover the reserve and its growth, the return set, the lease state, the flushes, the waiters and the event count.
They take 4 s. [As before](25-model-check-the-hand-offs.md), relaxing any one ordering must fail a model. Eight orderings that no model needed are now relaxed.

## What was found

| Bug | Found by | Fix |
|---|---|---|
| A raced exact grab kept its partial pages until its deadline, where the policy could not see them. | Reading, and then 50 of 50 seeds of `raced_for_good` | The pages go back after 50 ms (`7e25af9`). |
| Two grabs that could never be met starved a third client for over 2 s. They kept the free pages in turn. | 43 of 50 seeds of `two_large_grabs` | A grab's time to gather now runs from when the rings fall dry, which left 1 seed in 200. A deferral now also outlasts two gatherings, which left none in 1,000 (`bdc3c0a`). |
| The background thread could overwrite the zero that `close` stores, so the fast path could outlive the call. | Reading only. It has no test. | Both sides are sequentially consistent. |
| The plain store that touches a new cell of the return set was not ordered before a worker's first use of that cell. | Reading only | It is a CAS that changes nothing. |

We did not test three or more impossible grabs, which can probably still keep the free pages between them for longer. Each gives its pages up after about a second, but another may take them first.

## Planted bugs

We planted 19 bugs in the cache and the driver. Four survived at first:

| Bug | Why it survived | What catches it now |
|---|---|---|
| A flush succeeds although its lease was lost. | The checker had already forgotten the lost pages. | The flush's lease must still be current. |
| A finding of "empty" never expires. | Any batch that shows in the counters also clears the finding. | A script hides the only batch behind the head. |
| A finished flush wakes nobody. | Other wake-ups soon came. | A script has an idle client. |
| A flush does not wake the background thread. | The return just before it had done so. | The script waits in between. |

Three other planted bugs had been caught only by luck, and had begun to survive: `flapping-unbounded`, `brief-sessions-count` and `stale-end`. Each got a run that aims at it. The script of the crash points had also stopped
reaching holes and tickets drawn ahead, because a grab of up to *n* pages now ends with its first batch, and a client without a reserve has no ticks.

## Not covered

The loom models repeat the order of steps in `Grab`, `Flush` and `Refiller::gather`, and do not run those functions. The orderings in `state.rs` and `server_cache.rs` have no model.
