# 900. One upgrade for three formats

**Status:** adopted, in [`crates/upgrade`](../crates/upgrade/src/lib.rs). It builds on [530](530-an-upgrade-is-a-format-around-the-parts.md).

## The problem

Format 13 changes every slot, lease and owner word, moves most areas, and has a new kind of log. Pools of formats 7, 11 and 12 must still open whole.
The last upgrade read old bytes with the live types, so each change to those could alter how an old pool was read. The wardens also carried a frozen `apply` for their last log.

## The regions

| Option | Verdict |
|---|---|
| Go from 7 and 11 to 12, and then to 13 | It needs a frozen *writer* of format 12, and two interruptible protocols in a row. |
| Convert the words of 11 and 12 where they lie | The areas overlap, and an old FULL word can equal a new EMPTY one, so a second run could not tell what the first had done. |
| **Format around the parts, as for format 7** | One path serves all three. A killed client's pages are free at once, and the step that shortened old leases went. |

The old plan left the table's words in place. These now move, so the plan has them, as runs of equal words. It also has the shares, the annexes' words and the marks that format 11 lacks.
The word that leads to the plan is one in which any value is safe, so nothing must be cleaned up before a server is published.

## The groups

We could have written new rules for merging a log with the servers' shares. The old wardens had such rules, with their planted bugs, and the log's `apply` had to be frozen anyway.
So the newest log goes through one last cold start, and the result is read off. Format 7 takes the same way, with an empty log. The live wardens keep no code for inherited groups.

Every voter's log is needed, because any one may have the last commit. The rolls name the voters. Marks on most servers could prove a lone log of format 12 current, but format 11 has none, and one rule is easier to explain.
Without a log, or if a server is ahead of all logs, the command refuses. `--without-logs` then flags every group.

A warden gives out the raw bytes of its old file, and the command opens those in memory. Opening the file itself would repair it, and so change the only copy.

## When the wardens get the pool

| Option | Verdict |
|---|---|
| Before the servers are rebuilt | A later run with other flags or logs could plan differently from what the wardens have. |
| After they are published | Blank wardens would meet formatted servers, and ask for a recovery. |
| **In between, from a copy in every plan** | Only a decided plan is ever handed over. A later run needs no log and no flag, even if the wardens were wiped meanwhile. |

Each server so needs room for all groups among its ledgers. The default seats alone give 160 MB, and the command refuses before any change if that is too little.

## Tests

Five recorded pools are cut at each of their 380 to 450 changes, and before and after each call to the wardens. The next run is cut elsewhere, and the third must leave the bytes and the log of an uncut run.
Two of those pools are new. One has parts in annexes. In the other, a real free of format 11 has missed a copy, which the last test had forged in a live pool.

## Wrong guesses

- We copied a snapshot's layout from the fields of `openraft`'s struct. Its encoding has a third, unused field. The recorded logs showed that at once.
- We meant to keep the claim's tag. A run would then have taken the previous release's half-finished upgrade for its own.
- The last upgrade marked a freed root of one part as abandoned, which its checksum does not allow. Such a root is now dropped.
