# 551. Each share has its own keep time

**Status:** gone. [A running member behind a cut lost its parcels](bug-member-behind-a-cut-lost-its-parcels.md), so a group now stays whole while a member may be hidden.

## The problem

A member that was fenced on the servers that answer, and had a seat on a silent one, is either dead or cut off together with that server. Nobody can tell which.
[Decision 400](400-the-wardens-decide-about-groups.md) ended or kept the *whole* group, so each guess broke a promise.

| Case | The guess | What broke |
|---|---|---|
| Most servers answer | dead | A running member lost its parcels even where it still renewed. |
| Exactly half answer | alive | A dead member's pages stayed on the servers that answer. |
| The leader has changed | alive | The same, until an operator removed the silent server. |

## The options

| Option | Why it lost, or won |
|---|---|
| In doubt, the member is present. | Three lines, and it loses nothing. But when a rack dies with its clients, their groups stay on every other server until an operator acts. Three plays would have had to allow that. |
| End the group, and spare only the silent shares' bytes. | The name is free at once. But the member is told that its group has ended, and can neither list nor close what is left. |
| **A share's keep time stands still while its server is silent.** | It needs no guess. The group loses its pages just where all members were away for the keep time, which is what we promise. |

The price is the one that made decision 400 refuse this. A job that died beside a dead server, and starts again after its keep time, gets the remnant and `PartlyLost`, and not a new group.
Its lists are `Busy` until that server is back or removed, as they are within the keep time. A close frees the name. A group whose members all left in good order still ends as a whole.

## A living group's share must end safely

Much code relied on "a share that is not live means that its group has ended". The survey would have ended the group on seeing the freed word, also after a cold start.

- We first planned a bit in the word, with a case for it in each reader. Instead the place passes to the group's *ghost*, whose id has every bit inverted. Everybody then sees a share of some other group that has ended.
- A deposed leader may mark that place at any later time. So the group never gets the same place again.
- A sealer that finds its share gone now asks the wardens whether the group has ended.
- Old disks would take the freed place for one that was never opened, and give a short list. The ghost's id in the word shows the loss, until another group gets the place.

## A new leader

The wardens now store each member's homes: those on which it had just renewed when it joined, and after that what the leader sees, in the ticks.
A new leader calls a member absent if it has no seat on any server that answers, although one of those was its home. That holds even if the seat's quarantine has long ended.
Our first version stored every server on which the client believed that it had a seat. `member-on-silent-servers` showed that a client believes so throughout a cut.

## What is left

A seal asks no warden. One that lands between the commit of a lapse and the leader's CAS on that share succeeds, and is lost with the share. Lists report the loss.
[A later review](bug-lapses-lost-living-parcels.md) closed this hole, and four others.

## Tests

The plays are in `groups/lapses.rs`. `rejoin-and-lose-the-other` now allows 2 s where it allowed 32, and the storms' checker no longer excuses a late end beside a silent half.
That checker now accepts `PartlyLost` from a group that could have expired altogether, which it used to accept only as ended or whole.
