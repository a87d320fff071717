# The simulator preempts a worker inside a grab

**Status:** adopted.

## The problem

A simulated grab ran in no time, so [a defect that needed a preemption between two reads](100-a-closed-window-is-a-state.md) survived twelve million runs.

## The options

All of these were compared on paper.

| Option | Verdict |
|---|---|
| Make the grab an `async` function that can be suspended anywhere. | It changes the hottest code for the sake of a test. |
| Swap the cache's atomics for instrumented ones with a Cargo feature. | Features are unified across a workspace, so the benchmark could get those atomics too. |
| Run workers on real threads. | A seed would no longer replay. |
| Call an empty method of the platform between the reads, and step the executor from inside that call. | Chosen. The library's method compiles to nothing. |

The simulated platform also preempts after each reading of the clock or the counter, and before the choice of a reserve. Its counter runs at 2.7 GHz, through the shipped conversion.
At first only the fast grab and the pop had such places. The slow grab now has them too: between servers, and between the reads that decide a refusal.
A preemption lasts up to 8 s, in which the background thread, the faults and all other clients go on.

With the old defect planted, the suite `preemptions` first failed at its 346th seed. That margin is thin, so the script `grabs_at_a_dead_server` aims at the defect as well.
The script's first version could not fail, because its idle client had no reserve, and the planted bug survived it. It now catches the bug in 10 of 10 seeds, and the test asserts that the reserve exists.

## What it found

The slow grab looked first at the servers that were answering, and then at those that were not. A suspect server that answered between the two passes was left out of both.
The grab then slept until its deadline beside a full reserve, because nothing woke the worker. One of 25,000 seeds showed this (`preemptions` 310010523, once the slow grab had its places).
The second pass now takes any valid server. The script `grabs_at_a_suspect` aims at this defect, and catches it in 9 of 10 seeds.

## What the checker allows

A worker can always be preempted just before its grab returns. So a preempted grab is judged as of the moment at which it began to look. It must not give a page if the outage was
already 1 s old then, or if the lease had already expired. Grabs that are not preempted are judged as before.

## What it does not cover

Only one worker is preempted at a time, because the preemption lives on the stack. It happens only before the call has popped a page. The orders of the reserve's own loads are left to loom.

The first version also preempted the client that drains the pool at the end of a run, and 17 of 300 seeds then missed that drain's deadline. Preemptions now end with the other faults.
