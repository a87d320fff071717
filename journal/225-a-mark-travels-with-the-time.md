# A mark travels with the time, and an operator erases what the settings forget

**Status:** the groups' entries on the servers are gone, and [the wardens decide](400-the-wardens-decide-about-groups.md). This was adopted, in `parcels/{member,ahead,removals}.rs`. Two findings are under [Open](#open), and [226](226-late-marks.md) takes them up.

[The attack on groups](200-an-attack-on-groups-and-operations.md) left two holes open on paper. Scripts in the suite `groups` (seeds 260 to 283) now reach both.

## A keep time on one server only

A joiner marked a group's entries only if it brought more time and missed a server, and the marks were a step of their own. Three scripts each lost every parcel of a group whose joiner had been confirmed an hour.
Only the first had been foreseen.

| Script | Cause | Seeds that failed |
|---|---|---|
| A joiner dies between two servers, and a second joiner misses the server that lacks the hour. | The second joiner found the hour, and so brought nothing new. | 6 of 6 |
| A joiner misses a server, and is paused between its marks and its renewal. | A watcher passed the old time on, and took the marks away. | 6 of 6 |
| A member with a short keep time makes two groups one, and dies. | Its own entry got the longer time only at the next renewal. | 4 of 6 |

In each, an entry had a time that its group lacked elsewhere, and no mark said so. Three options were built, and ran the same fresh seeds of `parcels`, from 225000000 on.

| Option | Scripts | Seeds with a late or partly lost group |
|---|---|---|
| Before | fail | 0 of 15,000 |
| Every join that misses a server marks, after its renewal (d500c61). | pass | 8 of 15,000 |
| The CAS that gives an entry a longer time also marks it (73cde85). | pass | 1 of 15,000 |
| **The same, unless an unmarked entry of the group has that time already.** | pass | 0 of 30,000 |

I expected the first option to win, because its joiner trusts nobody. But a mark has a price. A watcher passes on the time that the marked entry has left, and that time stands still while nobody watches
that server. So the missed entry was kept too long in four seeds. In the other four, a mark made a group look partly lost although no server had lost its memory. Marks must therefore be rare and brief.

Now an unmarked time is one that every entry has had. A joiner that has reached every entry takes its own marks away, which costs two round trips in a join that brings more time.
Two groups get one time before they are linked. A watcher also no longer waits for the entry of a server that was removed in good order, which kept a mark for ever.

## The 17th removal of one server number

The settings remember 16 formats of each number that were removed in good order. A record with an older token looked like a loss. The first three options were compared on paper.

| Option | Verdict |
|---|---|
| Remember more. | That moves the limit. |
| Remember the lost formats in place of the retired ones. | A loss that the settings have missed would give a short list with no error. |
| Derive a new format's hash from the retired one, and remember ranges. | Two operators that add different nodes in a partition would derive the same hash. The loser's entry would look closed, and its job would get an empty group. |
| **Erase a format's tokens from every record before the settings forget that format.** | Every failure errs toward `PartlyLost`. From the 17th removal on, the command needs every other server, and says so. |

A member that sleeps through all those removals still has the token, and would write it back. So once the list is full, a member drops an old token that none of its entries names. My first version did that only
if every server had answered. Seed 275 woke the member while one session was still opening, and the token came back.

## A twin that ran out beside a running member

Seed 226001578 of `parcels` lost a parcel, before these changes too. A member's group was only on a server that went down for 15 s. A second member made a twin on another server, sealed a parcel, and stopped.
The first member reached that twin, but ignored it, because its own group might have been closed and the twin might be the job's next run. So the twin ran out.
Such a member now renews the twin without linking it, and stops if its own group turns out to have ended. Seeds 284 to 287 of `groups` script both outcomes.

## A free that freed nothing

Seeds 226030644 (before these changes) and 227017700 of `parcels` read a parcel after its free had succeeded. The freer took a server's layout from a dying session, and its READs then ran in a session with a later format.
The part failed the old format's checksum, and so counted as gone. A read of parts that finds any missing now asks for the layout again, and starts over if the format has changed.
A unit test covers that. There is no planted bug, because one seed in tens of thousands brings it about.

## Open

The two findings below together failed 6 of 95,000 fresh seeds of `parcels`, and 1 of 55,000 before these changes. So marks may have become more frequent, which is the price of the fix.

- **A mark can keep a group too long.** A joiner that dies between its renewals leaves a mark. If nobody watches the marked server for a while, the group's other entries get their time that much later. No parcel is lost by that.
- **Two checks disagree about an entry that runs out behind a mark.** The script `miss_a_server` demands `PartlyLost`, as the documents do. The checker of `parcels` allows that error only after a server has lost its memory.
  Seeds 226008232 and 226019144 failed for that reason. The first failed before these changes too. Neither check has been changed.
