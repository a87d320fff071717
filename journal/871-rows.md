# 871. Raft replicates rows

**Status:** stands. It replaces [710](710-an-old-log-keeps-its-code.md) for all later logs.

**The problem.** Followers applied commands, so every change to what a command does needed a frozen copy of the old code. The copy for version 2 of the log had 1,600 lines, and a rolling upgrade would have had two releases apply one command differently.

**The decision.** Only the leader decides, on [a draft](../crates/control/src/leader/log.rs) of the state. [Its tables](../crates/control/src/state/rows.rs) note which rows have changed, and an entry of the log has those rows. A follower puts and deletes them. A batch names the state on which it was decided, and no other takes it. Decisions that are made while one batch is under way form the next.

| Option | Verdict |
|---|---|
| `decide(&State) -> Vec<RowChange>`, which builds rows by hand | Every rule about groups would be written again, and each would have to see the rows of the batch before it. On paper. |
| Clone a persistent map, decide on the clone, and take the difference | It keeps `&State`, but such maps cannot change their values in place, which the rules do in about thirty places. On paper. |
| **Tables that note their changes** | Chosen. A decision still has no clock, randomness or verb, but it takes `&mut State`. |

A join to a group of 150 members writes under 150 bytes, because a group's members follow from the clients' rows. The unit tests check after each decision that a follower gets the leader's state.

**A wrong guess.** At first a cold start marked every group as just left, which put up to 131,072 rows into one entry, and again with the next tick. One row now says that for all earlier groups.

**What is left.** The map is one row, of up to 116 KiB. A client's row lists all its groups. A rebuild still rewrites every group. The leader's tasks for each server still share what they have seen through cells, although each of their commands names the format or the drain that it saw.
