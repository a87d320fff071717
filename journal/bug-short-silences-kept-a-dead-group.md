# Short silences kept a dead job's group

An independent test of [an earlier fix](bug-keep-time-missed-a-return.md) found it. A job with a keep time of 30 s was killed, and a node was paused for 2 s every 25 s. The group never ended. Nor did it beside a node with round trips of 0.9 s.

**Cause.** Each silence of a share's server made the absent member present, which discarded the time that had run.

**Fix.** The log still says that the member is present, so a new leader begins anew. But this leader remembers how long the absence had lasted. It goes on from there if every server that was silent shows the same format and the same holders as before.

**What was left,** until [servers counted comebacks](bug-woken-member-lost-its-group.md). A keep time still begins anew if any client takes a seat on such a server, or if another server stays silent.

**A failed attempt.** An absent member may wake behind a cut with a former home on which its group has no share, and lose its group. Letting such a home hide it broke `groups/expiry-beside-a-silent-server`: the leader cannot tell the two cases apart.

**Also.** `doctor` called a keep time over that had just begun. It counted the time for which one member was hidden while another was present. It now counts from the last round with a member in sight. That has no test of its own yet.

**Test.** `groups/short-silences` and `groups/unseen-return`, with the planted bugs `silence-restarts-a-keep-time` and `absence-outlasts-a-silence`.
