# 371. Every start of a warden is a new member, with an empty log

**Status.** Stands.

## The problem

Raft assumes that a disk remembers. An old disk looks like a current one, so its warden votes for a leader that lacks what the warden once acknowledged.

## The options

The first three rows are from a prototype with a fixed list of wardens, under kills, cuts, freezes, and old or empty disks on a minority.

| Option | Result |
|---|---|
| Plain Raft | Lost or misread a confirmed commit in 115 of 200 seeds. |
| Each start is a new member. A majority makes the cold start. | 50 of 200 seeds failed. |
| Each start is a new member, and keeps its log. All make the cold start. | None of 3,000 seeds failed. |
| **The same, but each start has an empty log** | See below. |

The prototype went on with the old log, wrote a membership entry into the library's log at a cold start, and packed an era into the top bits of the term. That left three things open once wardens could come and go.

1. A standby that was away during a cold start could return with a snapshot that is no part of the leader's history. The library has no way to take a snapshot back.
2. A promise did not stop a late message of the old leader from changing the log that had just been reported.
3. The founder began alone, so clients had to be held off until the others had caught up.

All three went with one change. A start folds its old log into a *legacy*, and has no Raft at all until somebody calls its new id. A cold start makes a new Raft group, with all voters in it from the first snapshot.
A promise draws a new id. No vote is ever stored. The price is that each restart copies the whole state.

## What still costs

With one of three wardens down, a second's restart stops decisions until the first returns or is removed. No rule can do better without trusting a disk, since the missing warden may have the only copy of a commit.

## How it was checked

[The simulation](../crates/warden/tests/simulated/main.rs) compares every answer with one list that only grows. Three kinds of storm passed 400 seeds each, before the rule against twins was added, and the tests run 16 of each. Each of [19 planted bugs](../testing/planted/warden) is caught.

Two of them survived at first, and both times the scene was wrong.

- *Reads without a majority* were not caught by the storms. A leader stops answering a second after its last majority, and an election takes longer, so with honest clocks the check is never needed. The scene now stops the leader's clock, as a paused virtual machine's does.
- *A half-copied log replaces the legacy* survived a scene that cut the third warden off. The restarted warden waited a second for that one's answer, and by then the leader had lost its majority and copied nothing. The scene now kills the third warden.

One rule has no planted bug, since no scene reaches it on purpose: members leave an era that has had no leader for 5 s although all of them answer. It is for the known stall of Raft when runs end in the middle of a change of voters.
