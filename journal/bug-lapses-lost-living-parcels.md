# A lapse lost parcels that had to stay

A review of [decision 551](551-each-share-has-its-own-keep-time.md) found five ways. Each has a play in `groups/lapses.rs`, which failed before its fix.

## A cut of five minutes

The wardens forget a client that has been absent for 300 s. A group without members spares no silent share. So a member that went on renewing behind a longer cut lost its whole group.
No play had cut for over 60 s. A client now stays known while any of its groups has a share on a silent server.

## Two copies were less safe than one

A member is cut off together with the server of one copy. The wardens replace that copy on their own side, where both copies then lapse. When the cut heals, they sweep the member's copy as a stray.

| Option | Verdict |
|---|---|
| A share with only pairs is never spared | The group ends in time, and a running member loses everything. |
| Shares with pairs lapse together, once the silent one has been replaced | The sweep still takes the last copy. An index cannot tell a guest that has lapsed from one that was freed. |
| **A share with pairs ends only with its group** | It loses nothing. |

A silent share whose copies were replaced while a member was still in sight spares nothing. So a server that has long been dead keeps no later job's pages.

**What is still open.** A job with two copies that dies together with a server keeps its pages until that server is back or removed, or the group is closed. [Decision 632](632-a-dead-jobs-pairs-wait-for-an-operator.md) says why.

## A seal was confirmed, and lost with its share

A seal asks no warden. If the leader lost a server just after it had committed a lapse there, newcomers joined and sealed into the doomed share for as long as that lasted.
A member that came back between the leader's last look and its commit met the same fate.

| Option | Verdict |
|---|---|
| The reply to a join names the lapsed places | It misses the member that comes back. |
| A client asks the wardens after each new lease | Seals would stop without wardens, although keep times then stand still. |
| Commit, mark the word, look again, and take the lapse back | A deposed leader may be freeing by then. |
| **Shut the word, then read the seats, then commit** | A deposed leader's CAS costs one sealer one request. |

A sealer already read the word after its part was FULL. If that was open, the leader's look comes later, and sees the sealer's seat. If it was shut, the sealer asks the wardens, who begin the keep time anew or say that it is too late.
Every part is now checked, since a leaf's share can lapse without the root's. The extra round is made up for by waking the ender at the commit.

## Old disks missed a lapse

The ghost's id in the freed word was the only trace, and the place's next group erased it. Disks from before the share was entered never noticed it at all.
A lapse now raises the map's revision, and the server has that map before a part is freed. Wardens that find a newer map flag every group already.

## A drain shortened a keep time

A new share took over the time that the others had left, but an existing one kept its own. So a drain could move a spared parcel into a share that lapsed at once.
When a round of moves begins its hold, every share of a group now gets at least the time of that group's draining shares.

## A distant leader ended nothing

One of these plays put the leader 300 ms from a server, and its close never returned. From about 200 ms, a near watcher ended the half-second lease of the leader's borrowed seat before each commit, and did not free the parts itself.
A freer that is fenced now tries once more with a client's lease.

## A discarded guest passed for freed

A repair discarded a damaged root that had moved, and the index dropped its entry. Clients then looked on its first server, which showed no damage. While the twin was silent, a read gave `Gone`, and a free succeeded without effect.
An index now keeps its entries for lost servers while a group with pairs is partly lost.
It also kept those for a damaged share, until clients began to [ask about both copies](bug-freed-pair-came-back.md). That rule's planted bug then survived, since no lookup reads the sign of damage any more, and we deleted both. The scene `groups/discarded-guest` stays.

## A stray outlives its index

[Decision 631](631-strays-without-an-index-are-doubted.md) has since ended this. Only the index says that a silent server's copies were replaced. If all its copies are lost while the leader changes, the wardens drop the shelf, and those strays count again, freed or not.
Nothing is left that could tell them from the server's other parts, and they may be the last copies of living parcels. So we keep them, and flag the groups.
