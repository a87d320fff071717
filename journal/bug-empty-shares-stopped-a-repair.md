# Empty shares stopped a repair

**Who found it.** An independent test of large pools. [Entry 1243](1243-no-refusal-for-places.md) had foreseen it.

**How it showed.** Drains had brought many groups to three small servers, and their parcels had since been freed. A repair then waited beside 97% free pages, and a second loss took the pair.

**The cause.** A share kept its place until its group ended.

**The fix** is of level 14. While the mover lacks places on a server, the leader takes that many from shares without a part, the highest places first. [`vacating.rs`](../crates/control/src/leader/shares/vacating.rs) has the steps. A sealer that finds its share shut, gone or opened for another kind of part looks for it anew, and keeps its pages. The log gets no new row.

The model [`places.pml`](../testing/models/places.pml) holds in 1.2 million states, and fails with each of six faults. Its first run failed because it let the second leader work before its election, which no leader does.

| Option for shutting a share | Verdict, from reasoning |
|---|---|
| Make it ENDING | A survey takes that for the end of the group. |
| Let it take no kind of part | A rebuild learns the kinds from that word, so a crash would hide singles from lists. |
| Free the word, and then commit | The same leader could open the share between the two. Hence the vacant word, which nobody opens. |

Our first version counted only the groups that had been turned away. With one place left, the group of the indexes took it, the repair failed, and that group ended again, so no place ever seemed to lack. The first scene showed that.

Three other things had assumed that a living group keeps its place.

- A member's memory of what its share takes. The group may get the same place again for pairs only, so each claim now checks the kind.
- A list, which could read another group's roots between two looks at the word. It now compares the word's life.
- A group's size for its limit, which would have counted the next group's pages.

Only the first of these has a test.

**The cost.** A seal posts the same verbs as before. Singles and pairs of one group no longer share a commit. A group that has lost its place needs the wardens for its next seal there, and gets `TooManyGroups` if the places for clients are all taken. While a repair lacks places, the leader reads that server's table every 2 s, for at most a fifth of its time.

**What is left.** A pool at level 13 keeps the fault until it is raised. So does the first way of entry 1243: a server has at most 65,534 places, which shares that do have parts can fill.

**Tests.** The scenes `places/*` catch five planted bugs. The case `full_lists_of_groups_stop_a_repair` is now a guard.

**What an independent test found.** A drain of 1,500 groups took the places of a running job between two of its batches. That job's puts then gave `TooManyGroups`, even after the drain had been called off. So [only a repair takes places now](bug-drain-took-a-running-jobs-places.md).
