# A half-freed pair left the list and came back

**Status:** open. The attempt below was undone, and [its code](marks-and-holes.patch) is kept here.

**Who found it.** An independent check of the clients' history under cut links.

**How it showed.** A free marked one root of a pair, and the other's server fell silent. A list lacked the pair, and had it again once that server was back.

**The cause.** A list left out marked roots, and so had a pair if either root was unmarked. A list that skips a server cannot know that.

**The attempt.** A list leaves out a pair of which it sees either root marked. No step undoes a mark, and the free goes on when its caller repeats it or a searcher finds it.

**The cost.** None in verbs, but for the index lookups of marked roots.

**What it left.** Until that free is finished, the pair can still be read by its reference. And a list that skips the marked root's server has it again, which takes two silent servers in turn. Any rule has such a case while one root suffices for a list, unless lists also write.

The same holds for an unconfirmed pair that [leaves the list](bug-listed-pair-had-one-root.md), which we did not fix. The first root would have to say that the second is paired, and that costs each put a round trip.

**Why it was undone.** An independent test cut only the freer's link. With every server answering, a list then had none of 300 pairs that could all be read. After one server's death, lists had all 300 again, and the repair copied the unmarked roots. So the attempt turned a fault that needs a silent server into one that needs none. The case `half_freed_pair_returns_beside_one_silent_server` guards against that. A real fix must also mark the other root.
