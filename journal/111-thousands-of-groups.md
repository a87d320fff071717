# Thousands of groups

**Status:** the groups' entries on the servers are gone, and [the wardens decide](400-the-wardens-decide-about-groups.md). This was adopted, in `parcels/{directory,watcher,ending,member}.rs`.

## The problem

A firm needs 5,000 groups alive and 50 new ones a second. A server had 1,024 entries, and each stayed in quarantine for 32 s. A join read every name, and every client read every entry twice a second. One task made a
CAS for each idle group in turn and also renewed, so 500 idle groups ended a running member's group. A watcher ended four groups with each scan, so 200 took 27 s.

## The choices

The alternatives were compared on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Where is a name's entry? | The lowest free one: a join reads 580 KB at 6,600 entries, and creators of all names race for one entry. One hash table: watchers read 16,384 entries for a single group. | Levels that double, with a bucket of 32 in each. A lookup reads at most 28 KB, and one group costs watchers 512 bytes. |
| How long does an ended entry rest? | 32 s, against a late WRITE of the name. | 1 s. An entry that was live had that WRITE answered. Only a failed creation needs the quarantine. |
| Who watches an entry? | Everybody: 640 clients would read 370 MB/s from each server. An elected watcher: each death costs a handover, out of the promised 5 s. | The share that the failure detector has of the seats, which already survives mass crashes. |
| How are changes made? | A round trip for each. | One work list for each scan. All groups that a scan ends share one seat and one READ of the table. |
| How are large calls made? | A future and a timer for each part. | A window of 256 parts. A free reads 512 parts at a time, depth first. |

## Wrong guesses

The script `crowd` of the suite `groups` has 48 clients from 40 us to 200 ms away, 600 standing groups and over 500 brief ones. It found both of these.

- A joiner waited up to 500 ms for any claimed entry that had no name yet, in case that was its own group. Near joins then took 100 to 200 ms behind distant creators of other names. Safety never needed
  that wait, so it is now four of the joiner's own round trips.
- The share was first derived from the estimated number of clients. That estimate counts the dead until their seats are reclaimed. After a mass crash up to 182 groups were still there 9 s later.

## Measured

`keelring-lab groups` runs 16 clients and a warden against four TCP servers of Tidewell's size. This run shared 32 cores with a load average of about 100, so the times are upper bounds.

| What | Before, as an outside review found it | Now |
|---|---|---|
| Groups alive, and new ones a second | 1,024 in any 32 s | 5,000, and 50 for 40 s |
| A join and a close, at the median and at p99 | | 3.8 and 14 ms; 18 and 35 ms |
| Groups that end together | 200 in 27 s | 5,000 in 5.8 s, of which 4.9 s are the keep time |
| Freeing 64 GiB with one call | no end in 30 s | 2.2 s; the seal took 2.0 s, and opening the parcel 2.5 s |

The benchmark's first run ended with "some groups do not end". It had closed all its clients and started no warden, so nobody was watching.

Opening a parcel reads all its parts, even for a small range. A reader of a huge parcel should therefore keep it open.
