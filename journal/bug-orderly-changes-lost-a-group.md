# Orderly changes of the servers lost a group

**Who found it.** An independent tester of the operator's tools, with real processes. The tester also proposed the fixes. In each case, no running member had extended the group to the new servers.

| How it showed | The cause | The fix |
|---|---|---|
| A pool grew from one server to three, or most of its servers were replaced, while a group was idle. The job joined again beside one paused server, and died. Its parcel expired half-way through the keep time. | The new servers were a majority without any entry, so the join made a second group. An addition [marked its server](bug-wiped-server-voted-for-a-new-group.md) only if a group had *lost* an entry. | An addition marks its server if a living group lacks an entry on some other server. A later format keeps that mark. |
| The same happened after two removals from a pool of five, in which the group had three entries. | Removals alone left the group on a minority. | A removal gives the group new entries, until at least half of the remaining servers have one. |
| A pool's only server was replaced within a second. A member that had no parcel just then got `GroupEnded` for good. | A removal passed a group's last entry on only if the group had lost parcels. | It passes every last entry on. |
| A member was paused during such a replacement. It got `GroupEnded`, and its close succeeded although the group lived on. | The member dropped its retired tokens before it had matched them with the new entries. | A member that has only retired tokens takes the entries that those lead to. It keeps the tokens while a server is silent. |
| A member was paused while every server was replaced under its old number. It renewed nothing afterwards, and a fellow's parcel expired. | No record had any of its tokens left. | Such a member renews the name's group without linking it, and never closes it. At worst, another run's group ends late. |
| [A later tester](runs/attack-on-three-late-fixes.md) lost that parcel again, when the member woke beside a silent server. | The member renewed the name's group only once its own seemed to have ended, and a silent server kept it from that verdict. | It renews as soon as its retired tokens lead to none of the entries that it finds. The test is the seed `BESIDE_SILENCE`. |

**The tests.** The scripts in `replacements.rs`, with the planted bugs `added-servers-outvote-an-idle-group`, `removals-leave-a-group-a-minority`, `removal-ends-a-whole-group`, `member-misses-the-heirs`, `member-without-tokens-renews-nothing` and `member-misses-a-silent-heir`.
Two older scripts made a twin by growing a pool. They now erase the mark, so that they still try the rules for a twin.

**The cost.** More servers get the mark, which lasts until they are formatted again. A pool of three with a marked server starts no new job while another server is silent. So replace servers while no group is idle, if you can.
A removal is refused if it has a group's last entry, and no other server has room for that group. If the group has other entries and there is no room, the removal goes on, and the group can stay on a minority.

## Two additions overlapped

Another independent tester added two former servers at once to a pool of one, and lost the parcel of the first case again. Each addition had found the group on every member, so neither marked its server. One had to be run again, and kept its first format.

An addition now counts the servers for which others have reserved a number. If it has left the mark out and then meets a new reservation, it must be run again. A repeated addition formats its server anew if that needs the mark.
The tests are in `overlaps.rs`. The cost is that two additions at once are refused more often. While an abandoned addition holds a number, every server that is added beside a group gets the mark.

## A member that could not tell gave up

A record has only one token for each server's number, and a new entry does not inherit retired tokens. So a member that misses a replacement of all its servers under their old numbers, or two replacements in a row, finds nothing that it knows.
It got `GroupEnded`, and its close succeeded but ended nothing. It renewed the entries that it then found, but an ended member is not extended to new servers. So after the next rolling upgrade, the parcels expired under a running member.

| Option | Verdict |
|---|---|
| Take the name's group for the member's own. | Its close could then destroy the job's next run. |
| Give each group one random id, which every heir copies. | It changes the format, and racing creators must agree on the id. The wardens are about to own groups, so it was not built. |
| **Say that the member does not know.** | Chosen. |

While a group of its name lives, such a member is *in doubt*, and has not ended. Its lists, seals and closes give `Busy`. It goes on looking at new servers, and renews the name's entries there.
The first draft missed a member whose close had failed before the replacements: that member counted the group as ended, so its second close succeeded. A close is now pending until the member has seen the end.
The price is that such a member keeps the job's next run alive too, until its program drops it or joins again.

The scene is `groups/member-in-doubt`, with the planted bugs `member-in-doubt-gives-up`, `member-in-doubt-answers` and `failed-close-counts-as-an-end`.
