# 880. The wardens are a fixed list, and change it by a cold start

**Status.** Stands. It replaces the rolls and the standbys. [The manual](../docs/wardens.md) says how it is used.

## The problem

Any process with the pool file could become a warden. So each server kept a roll of the wardens, and a cold start had to infer the voters from whichever rolls it could read.
That took cards, strikes, waivers, candidates, twins and predecessors, and a leader that read every server's roll twice a second. No warden could lead before most servers were formatted, so a format had to work without one.

The pool file now names the wardens. What remained was how that list changes.

## The options

All three were compared on paper, and only the last was built.

| How the list changes | For | Against |
|---|---|---|
| By Raft's own change of members | No pause. | Giving up most wardens needs a second way, without a leader. A log cannot tell whether its last list was committed, so a cold start cannot rank logs by their lists. |
| By an entry in the log, which the voters then follow | The same. | The same. A lone warden's move also needs a list that has both addresses. |
| **By a cold start, so that an era has one list** | `add`, `move` and `remove` are one function, with or without a leader. The list needs no row of its own, since it is the era's epoch and its members' addresses. | Decisions pause as for an election, and the new era must prove its log. |

An operator's list is only *wanted*. The old era goes on until every warden on the new list answers, and the maps and the failure detectors know nothing of it until then. So reclaims do not wait for a newcomer.

## A warden that was once alone

One warden grows to three. The first then comes back with an old or empty disk, and a pool file in which it is alone. It needs nobody's promise for a cold start.
A list of three has no such case, unless all three disks go back.

- It first looks at the servers' maps, and the leader calls it five times a second. Either tells it of the later list.
- If it reaches neither, it leads. We could have forbidden that, but a new pool looks just the same, and its wardens must lead without servers. It confirms nothing, since half of the servers would have to store its mark, and one of those has the later list.
- Its eras' numbers can pass the true one's meanwhile. **Our first ranking of logs, by era and index, would then have chosen its log.** The list's epoch now comes first.

The rolls had also told two histories apart. A cold start now takes the history that more disks have.

## What a warden knows of the servers

Its failure detectors read every server anyway. They now supply the latest list, the number of servers that answer, and the time of the last scans. The leader posts no verb of its own for the hand-over, until a scan is slow.
The number of servers rides on the answers that the leader already asks for. It must differ for 4 s, since wardens notice a server's return at different times.

A detector polls the wardens of the latest list. A warden's silence counts only from when a map first had it, because clients know of no other. So a lone warden that has moved takes no pages back until its leader has published the list.

## What was given up

- A dead warden is no longer replaced by a standby. Its successor starts at the same address, or after one command.
- Two processes that claim one address, behind two NATs, are no longer told apart.
- A directory that was written under another address counts as doubted, since no card says whose it is.

## How it was checked

[`cold_start.pml`](../testing/models/cold_start.pml) holds in 44,052 states with a fixed list, and in 2,505,089 while one warden grows to three. Each of its nine variants fails.
[The scenes](../crates/warden/tests/simulated/lists.rs) never bring a warden's pool file up to date. We did not measure an idle warden beside many servers.
