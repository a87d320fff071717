# One word for the free channels, and no destructor on an I/O thread

**Status:** adopted.

## A slot was stranded

The test `many_threads_share_the_slots_that_a_stalled_one_leaves` failed in 7 of 200 runs under a sanitizer. A thread that gave a slot back
put it into a set of slots for sleepers, woke one sleeper, and took the slot out again if nobody had been asleep. With two givers and one sleeper,
the first giver woke the sleeper, and the sleeper took the second giver's slot. The second giver woke nobody, and found its own slot gone.
The first giver's slot stayed in the set, which only a sleeper looks at.

The cause is that a promise named a slot, although a wake-up cannot. We compared three designs, the first two only on paper.

| Design | Verdict |
|---|---|
| A mutex and a queue | Plainly right. But a worker that is preempted inside the lock holds up every transfer of its client, past their deadlines. |
| No promises: whoever comes first takes a free slot | A thread in a loop takes its slot again before the sleeper runs, so the sleeper starves. |
| One word with the free slots, the *number* that are promised, and the number of waiters | **Chosen.** Each promise is withdrawn by its giver or by the sleeper that it woke. |

Three loom models in `crates/keelring/tests/models/channels.rs` run the shipped file against a futex that never times out.

## A deadline of 2 s took 30 s

A dropped transfer owned the last reference to its client. The I/O thread dropped that reference, and so closed the client. A close waits for
outstanding writes, which only that same thread could finish.

What a dropped transfer owns now goes to a thread that exists only for such values. That alone is not enough, because an I/O thread must call the
user's waker, and a waker may drop its task. So a client that finds itself dropped on an I/O thread moves to that other thread too.
Neither the simulator nor loom runs destructors of users, so two tests in `transfer_faults.rs` stand in for planted bugs. Both fail on the earlier code.
