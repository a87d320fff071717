# A new vote acknowledged entries that were not on the disk

**Found by** a comparison of the code with openraft's documents, by reading. It was then shown in the wardens' simulator, but not on real processes.

**How it showed.** The followers' disks are slow, and the leader stands still just after it has sent an entry. They hold an election. The leader wakes to their acknowledgements, and confirms a decision that is on its own disk alone.

**Cause.** A run never stores its vote, so `save_vote` returned at once. openraft takes all earlier writes for flushed when it does.

**Fix.** `save_vote` waits for the writes under way. That can add two syncs to an election.

**Test.** `a_new_vote_acknowledges_no_entry_before_its_sync`, with the planted bug `vote-overtakes-an-append`. A first scene used a hand-over, and passed with the bug: an heir waits for its own disk before it stands.
