# 872. A running pool rises one level

**Status:** stands.

**The problem.** The handshake demanded one exact version, so each release stopped every client. A pool of 400 servers cannot be stopped for that.

**The decision.** One number, the *level*, covers the wire, the log and the region. A release has its own level and the one before.

1. Two ends speak the highest level that both have. The key of their signatures covers what was offered and what was agreed, so nobody in between can lower it.
2. `keelring upgrade` commits the next level once every warden, node and seat shows it. Nothing of that level is stored before, so any process can still go back.
3. [The leader](../crates/control/src/leader/levels.rs) then raises each region's required level, waits until older sessions and seats have gone, and raises its level in use.

| Option | Verdict |
|---|---|
| Three numbers, for the wire, the log and the region | An operator would have to know which combinations run together. |
| The required level in spare bits of the settings word | It needs no further word. But one flipped bit would lock every release out, the leader included. On paper. |
| The node refuses old sessions | It would have to interpret its memory. Every session already reads the counters in order to stay alive, so two more words there do the same. They cost 16 bytes in each such READ. |
| One switch for the whole pool | One silent server would hold it up. Each region goes on by itself. |
| Only check the seats before the commit | An old client can join just afterwards, pause, and wake with an open take. |

**The proof.** This release has only level 13. So [`next_level.py`](../testing/rolling/next_level.py) builds a made-up level 14, with a longer verdict, one more table in the log, and batches that level 13 takes for corrupt. [The test](../testing/rolling/run) replaces four nodes, three wardens and three busy clients one at a time, takes a node and a warden back, and commits the level beside a paused old client. No call of a running client may fail. Its grabs have a deadline of 10 s, so it says nothing of misses.

**A wrong guess.** We expected the paused client to be told of the level. Its write fails with `LeaseLost`, since it can no longer resume.
