# 372. Wardens enrol themselves, through a roll on each server

**Status.** Stands.

## The problem

Pool files list no wardens, and the guide says to start one on any two machines. That had to keep working. So wardens must find each other, must found exactly one history, and must not be wedged by [a cold start that needs every voter](371-every-start-is-a-new-member.md).
An old disk is worse here than with a fixed list. It may come from a time when its warden was the only voter, and then says that nobody else need be asked.

## The options

These were weighed by reasoning, and by the faults of [the model](../testing/models/cold_start.pml) that are named.

| Option | Why not |
|---|---|
| List the wardens in the pool file. | It breaks every existing pool file, and files can differ. |
| The first warden wins one word by CAS. | It settles only the founding, and a server's reboot undoes even that. |
| A cold start asks only the voters on the disks. | An old disk starts alone (`IGNORE_ROLLS`). |
| A cold start needs every warden that has enrolled. | With two wardens, a dead standby would block the voter's restart. |
| List only the voters. | A lone voter with an empty disk would begin a new history beside a standby that has the old one. |
| Let two wardens both vote. | Either one's failure stops decisions, and not only one's. |
| **A roll of voters and standbys on each server** | Chosen. |

A candidate posts its card on most servers, and then reads most. Of two candidates, one therefore sees the other, and needs its promise. The same step founds a pool and restarts it.
A warden that has voted needs only half of the servers. Otherwise a pool of two could not restart its warden in order to give a dead server up.

`keelring warden remove` writes to the rolls, and talks to no leader. It keeps the history's id, so a removal by itself says nothing about loss.

## Wrong guesses

- **"Whoever listens at a warden's address has replaced that warden."** Containers on two hosts get the same private address. Each would have taken the other for its own predecessor with a lost disk, and founded a history.
  Now only other wardens can vouch for an address. An empty directory gets its id from the host's name, the address and the path, so a wiped warden in the same place still needs no operator.
- **"A promise ends with the era that it names."** With blank servers, a lone voter could promise a standby with a newer log, be cut off, and then start by itself. A warden now remembers its candidates until it has caught up (`FORGET_CANDIDATES`).
- **"A format leaves an empty roll."** After all servers had rebooted, a new warden could have founded a history between the leader's format and its next visit. So a leader's format can write the roll too.

## The model

It has three wardens, three servers and two commits, and takes Raft within one era as correct. It holds with two bids and two restarts from empty disks (1.1 million states), and with two bids and one restart after a founding (7.3 million).
Three free bids did not end within 100 s. It catches 11 planted faults. It has no removals, moved wardens or shrinking sets of voters, which only the simulation covers.

## What is left

If a disk goes back to before the voters grew, all servers are blank, and the newer voters are silent, nothing that answers has the evidence. The model shows this as `BOTH_LOSSES`, and [the manual](../docs/wardens.md#when-something-fails) states it.
Refusing a cold start on blank servers would close it, and would leave every pool down after a power cut.
