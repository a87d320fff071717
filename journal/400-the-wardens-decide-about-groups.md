# 400. The wardens decide about groups

## The problem

A group had an entry on each server, each server timed its entry by itself, and clients pieced the truth together from records, tombstones and what was missing.
That design caused most of the bugs in this journal that concern parcels, and five known issues were still open. Every member renewed every group on every server twice a second,
so it could not pass 32 servers, and a member of many groups lost them in [a train of pauses](bug-trains-of-pauses.md).

## The options

| Option | Why it lost, or won |
|---|---|
| Registers in the servers' memory | An ordinary reboot of two servers reaches a rebuild that frees a confirmed parcel. See [370](370-wardens-decide-with-raft.md). |
| The wardens' Raft, with heartbeats to the leader | A group dies under members that reach only servers, and 10,000 members cost the leader a quarter of a core while nothing happens. |
| **The wardens' Raft, with members present by their seats** | The failure detector stays the only judge of death, and an idle member sends nothing. |

Within that design, we chose thus.

| Question | The first plan | What we built, and why |
|---|---|---|
| What names a group? | The revision at its creation | 48 random bits. Wardens with empty disks beside blank servers would repeat revisions, and an old member could then close a new group. |
| Where does a share lie? | At one place on every server | At a place for each server. Servers differ in size, a group takes room only where it seals, and the stamps of format 7 stay meaningful. |
| What stops a deposed leader's late CAS? | A share's number only rises | The leader READs the word, and then asks its majority. The end changes the word even if it was never opened. Random ids have no order. |
| Which shares are freed? | Those that the wardens do not know | Only those whose end is committed. An unknown share proves that the wardens have forgotten something, so it is taken in. |
| Who frees the parts? | Closers and watchers | The leader alone. That deletes the races between near and far enders. One thread then does it for the whole pool. |
| Is an absent member dropped? | At once, and it joins again | Only after five minutes. A scan is no snapshot, so a client that moves between servers can look absent for a moment, and would never learn that it was dropped. |
| How are repeats told apart? | By the map's 4,096 nonces | Each client has one request under way, with a ticket. A digest of its memberships in each reply shows any difference, and the client then states them all. |
| When does a crashed job's keep time begin? | At the fence | At its last renewal, since a fence proves a lease of silence. Otherwise the pages came back a lease later than before. |
| May a close pass a sealer's claim? | No | Yes. The sealer READs the share's word again behind its finish, in the same round trip, and fails if the share has ended. |

**Lists after a cold start.** A lone warden with an old disk could have forgotten a share on a server that is silent. Lists and closes therefore give `Busy` until every server was read once, or was given up.
Giving one up flags the earlier groups as partly lost. The cost is that a restart of all wardens beside a dead server stops lists until an operator removes that server. The old design needed every server for every list.

**A member on the far side of a cut.** A member that was fenced on the servers that answer, and had a seat on a silent one, is either dead or cut off together with that server.
We considered ending only the shares on the answering servers, as the old design did. That brings back groups that are half dead and block their names. So the group ends as a whole, if most servers answer and the member does not call.

**Shelves.** A share already is a shelf with one member: the wardens record its server, its format and its place. References still name the root's server, so moving a parcel needs the reserved form of the reference, which we have not built.

## What we got wrong

The replays of the old scenes' faults, by somebody who had not written the code, found these in the first version.

- **A lost parcel.** A new leader took a seat in quarantine for a death, although the member had renewed elsewhere since. Only a loss that this leader has watched counts now.
- **A lost group.** Old disks went on with an old countdown, although a member had come and gone since. That leaves no trace on a server, so a cold start now begins every keep time anew.
- **A blind leader.** One bad link of the leader stopped first seals and ends on that server for as long as it lasted. The leader now gives way to a voter that reaches more servers.
- **Wrong lists.** A deposed leader's late WRITE spoiled the label of a place's next group, and wardens that then lost their disks made an empty namesake. The leader now mends labels, and groups that are made beside a nameless one are flagged.
  Old disks also gave a name back to a closed group, and forgot a longer keep time that the labels had. And we had dropped the old rule that a server of the pool file which the map has never heard of stops a list.
- **Late ends.** A dead member came back with the stale seat of a server that had been down. Only a word that moves, or a call, now brings a member back.
  We also credited the time since a seatless member's last call, which ended a group early after a pause, so that went again.
  A fence that came late was credited with one lease only. A server that went back in time unnoticed kept an ended share for good, so the leader now reads all shares every 10 s.
- The task of a removed machine took its successor's session off the leader's list, and 6,400 seals at once each asked for the same share.

## What it costs a warden

One warden, 64 servers of 4,096 seats, and 10,240 members in 1,024 groups, each with four seats. The members are stand-ins whose lease words one task keeps moving, and the jobs come from one real client.
All ran in one process on five busy cores, in the tests' build, with the log on tmpfs. The figures are shares of a core over 10 s.

| Load | The leader's thread | Its disk thread | Its 64 failure detectors |
|---|---|---|---|
| No group | 2% | 0% | 9% |
| The members are idle | 9% | 0% | 12% |
| 100 jobs a second each join, seal and close (three runs) | 35%, 35%, 48% | 9 to 13% | 9 to 13% |
| The same while a team has a limit | 54% | 13% | 15% |

All members joined within 1.0 s. These servers have small parcel tables. At 256 GiB each round of closes on a server READs a table of 2.4 MB, which we have not measured here.

    cargo test -p keelring-warden --test processes members -- --ignored --nocapture
