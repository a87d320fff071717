# 741. A stream's read takes any copy that is held

**Status:** adopted, in [`chunk.rs`](../crates/keelring/src/data/stream/chunk.rs). It replaces [entry 642](642-reads-keep-off-an-untold-loss.md).

## The problem

One server of two rebooted, a stream's copies were restored there, and the other server died. The next read said `LeaseLost`, which tells a program to compute its data again, although no byte was lost.
The read was only passing on the notice of the first loss, because promise 1 let no call on that server succeed before it.

| Option | Verdict |
|---|---|
| The read swallows the notice and tries again | The holder of a plain page would no longer hear of its loss from its next grab. |
| A new error that means "only a notice" | Every reader would still have to repeat the call, against promise 7. |
| **The read uses the restored copy, and leaves the notice** | Chosen. It deletes a rule. |

The notice keeps a program from relying on pages that are gone. A stream's reader names no page and no server, and cannot tell which copy it got, so it learns nothing about them from a success.
The next grab still gives the notice, and any use of a lost page still fails. An append takes new pages, so it follows [the rule for grabs](590-appends-keep-off-an-untold-loss.md) as before.

## A pair that could not be read

In one run of the history `losses` with seed 90733, three reads of a stream with two copies gave `Unreachable`. That run's record is gone, and another run of the seed was clean.
Its schedule kills a rack from 3.1 s to 17.2 s, and pauses a client from 3.1 s to 8.1 s, which was longer than its lease. The client so lost its copies on the servers that ran, and kept those on the dead rack, where nobody could fence it.

We repeated those two faults by themselves. Reads gave `Unreachable`, and gave the right bytes once the node was back. So the answer was true, and `LeaseLost` would have been false.
The checker was wrong: it excused a client's own fault for only 2 s. `a_read_waits_for_a_silent_copy_once_the_other_is_lost` guards the behaviour.
