# Long lists and frees never ended during a drain

**Who found it.** An independent test with narrow links.

**How it showed.** A list of 100,000 parcels took 9 s, and a free of 80,000 took 20 s. During a drain both gave `Busy` at their deadlines.

**The cause.** The mover stores a new index every 5 s. Each call then began again from nothing.

**The fix.** Both keep what they have done. A free passes over each lot of 512 parcels that it has finished. A list remembers the parts that it has read, by slot and stamp, so its next attempt reads only the tables and the new parts. Each remembered part was so at some moment of the call, which is all that a list promises.

Ignoring the indexes of other groups' moves would not have helped a group that is being moved itself.

**The cost.** In a pool that has moved parts, a list holds a second copy of each key and reference until it ends. Other lists pay nothing.

**What is left.** A list still begins again if its tables and index lookups alone take a whole round. Those are about a hundredth of its bytes while few parts have moved.

**Tests.** `moves/long-list-in-a-drain` and `moves/long-free-in-a-drain` each catch a planted bug. The cases `list_never_ends_during_a_drain` and `free_never_ends_during_a_drain` are now guards.
