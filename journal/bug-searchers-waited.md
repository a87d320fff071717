# A searcher waited for a free seat, or rested for too long

**Who found it.** That was not recorded.

A [searcher](bug-dead-sealers-and-freers.md) frees what dead sealers and freers have left.

**How it showed.** Both delays were found by reading. While running clients held every seat of a server, the orphans there stayed. And after one search on a slow link, a dead freer's pages missed their 5 s.

**The causes.** A searcher moved pages only through a further seat. It also rested for ten times as long as its last search had taken, and that time included any wait for another server.

**The fix.** If every seat is held, then some client has the highest seat, and so is a searcher. That client now frees the rest through its own seat, as any free does. A searcher now rests for as long as its search took, and then waits for its next tick. A silent server also no longer keeps a searcher from freeing a parcel's parts on the servers that answer.

**The tests** are `leave_an_orphan_without_a_seat` and `die_after_a_slow_search` in `suites/groups/leftovers.rs`.

**The cost.** While clients keep coming and going, a searcher whose searches take over a second reads for up to half of the time, instead of a tenth. Its READs are paced, so they hold no renewal back.

**What is left.** A search must read the table, which has 8 bytes for each slot. So the 5 s hold while a search takes under about a second.
