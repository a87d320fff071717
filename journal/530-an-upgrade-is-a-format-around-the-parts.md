# 530. An upgrade is a format around the parts

**Status:** adopted, in [`crates/upgrade`](../crates/upgrade/src/lib.rs). [900](900-one-upgrade-for-three-formats.md) replaces "The groups" and "From format 11".

## The problem

Each new format had destroyed the pool. A pool of format 7 must keep its parcels, groups and settings, however it was stopped.
No server can be converted alone: whether a group is whole, closed or partly lost, and which limit is the latest, follows only from all servers together.

## Where it runs

| Option | Verdict |
|---|---|
| A command on each machine, on the stopped node's file | It needs two rounds with files carried between the machines. It must also repeat the node's checks of user, lock, age and huge pages. |
| The node converts its region as it starts | A node knows nothing of the allocator, or of the other servers. |
| **Today's nodes serve the old regions, and one command uses the four verbs** | The node's label has not changed, so it needs no code at all. The wire's version keeps old clients out, and the format's version keeps new ones out. |

## The ledgers

[460](460-a-ledger-of-positions.md) meant to replay each ledger, and to give its pages to the ring. But no holder survives, so the free pages are simply those that no part has.
The format's own code lays them into a new ring. No page can be lost or doubled, and a damaged ledger or batch is repaired on the way.
Only a seal that is half done needs a ledger, and only the moves of its newest record.

## The groups

Committing each group to running wardens would have made the upgrade need them, and wardens need upgraded servers. So entries become shares with labels, and the first leader's survey takes them in, as after a cold start.
That survey would flag them all as partly lost. A map of revision 1, which wardens never give out, says that nothing was forgotten.
While a server is unsurveyed, no new group is made and no keep time runs. A group that is closed meanwhile is remembered, or the late server would bring it back.

A keep time begins anew, as after any cold start. Carrying the countdown over could only have ended a group sooner.

## Being interrupted

All servers finish each step before any begins the next.

1. *Claim* each format word. The claim has a tag of its own, because wardens and `keelring format` finish a formatter's claim by destroying the region.
2. *Prepare*: finish or undo the seals, and write the server's plan over its ledgers. The old groups and settings are still whole.
3. *Rebuild* from the plan and the parts. Once any server has begun this, a later run uses the stored plans.
4. *Publish* the old format's id, so that every checksum and reference stays valid.

The test cuts a run at each WRITE and CAS, tears that WRITE, cuts the next run elsewhere, and compares every byte with an uncut run's.

## Time

A build of 325c1a76 filled five sparse servers of 256 GiB with 12,305 parcels, of 4.1 GiB in all and up to 1 GiB each, in over 200 groups. Today's nodes then started on its very files.
The upgrade took 3.3 s in one run, on loopback and three cores, at optimisation level 1. It touches no page, and reads each part twice. Every parcel then read, listed and freed.

## Wrong guesses

- We left half-done frees to the searchers. Those now know a free by a mark on its root, which format 7 did not set. The upgrade therefore drops such a root itself.
- We left the nodes without a stamp. `server add` takes such a format for unused, so the upgrade writes the stamp of an earlier run.

## From format 11

Format 12 has every area where format 11 has it, so that upgrade keeps the ring, the ledgers and the map, and rewrites the header under a claim.
Its claim has a tag of its own. A pool that was upgraded before may still have that plan among its ledgers, and a run that took it for its own would rebuild the server from it.

A second run was suspected of rebuilding a ring that is in use. A test now stalls one run before each of its work lists, lets another finish, changes every ring and lease word, and lets the first go on. It changes nothing, from either format.
