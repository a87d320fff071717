# A group's identity

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**Status:** gone. [The six rules](#the-six-rules-were-a-wrong-guess) were a wrong guess, and [the wardens now decide](400-the-wardens-decide-about-groups.md). Two limits were [left](#what-is-left) at the time.

## How it showed

One cut link, one reboot or one slow server could lose a sealed parcel, while the list said that all was well. Three passes over single symptoms had left thirteen such bugs. Each has a short file whose name begins with `bug-`, and which links here.

## The cause

A join succeeded with any one server, and a close left no trace. So clients had to guess from a missing entry whether a group was closed, had expired or was lost. A wrong guess ended a live group, or made a second group of one name.

## The fix

A client that cannot know now gives an error. A close is written down, a missing entry only means a loss, and a new group needs a majority. A longer keep time needs every entry, and whoever destroys the evidence of a loss notes the loss first.

Two things needed more than those rules.

**An entry that missed a join** has less time than its group. These options were compared.

| Option | Verdict |
|---|---|
| Let that entry run out. | It loses parcels within the keep time. |
| Give every entry the longest time that any has. | A server's outage stops its entry's clock, so every outage would make the other servers' pages late. |
| Never end an entry while another is silent. | One dead server would keep every crashed job's pages on all servers. |
| **Mark the entries that the join reached, and look at the others before ending one.** | Watchers pass a mark's time on. A watcher whose session is younger than the keep time also waits while another entry is silent or marked, since its own server may have been away. That wait is bounded. |

**A namesake on a silent server.** A group can survive on a minority alone, after wipes or expiries. A new group of its name is then made, and the old parcels may expire before any new member reaches them. So an entry that expires with parcels leaves a tombstone. A member that finds one, on a server where its group has never been, notes a loss. So does [whoever clears the tombstone away](bug-tombstone-went-untold.md).

## Tests

The suite `groups` has a script for each rule in `groups/identity.rs`, and races in `groups/races.rs`. Each rule has a planted bug. [A review](runs/review-of-groups.md) found five more gaps, whose scripts are in `groups/unnamed.rs`.

The checker is stricter in two ways. It excuses `GroupEnded` only if every server that is known to have had an entry may have lost it, and excuses a missing parcel only for that parcel's own servers. It is looser in one: `PartlyLost` after an expiry or a close no longer needs a mark, because such a group now lives on.

## What it costs

- Two servers cannot start a job with one down, and a longer keep time waits for every entry. Such a join fails after 2 s.
- A run that meets what is left of an expired run gets `PartlyLost` until it closes the group.
- A member whose entries were all wiped gets `GroupEnded`, and must join again.
- `server remove` needs every other server, once the server has had a group.
- While a server is silent, a group can end up to one keep time after its watchers have connected.
- A join that sets a keep time takes about five more round trips, and a close up to three more. Tombstones keep the table of entries larger, and watchers read that table.
- The format is version 5. A record has two more words, and an entry's word has new states.

## What is left

A group that survives only as an empty entry leaves a tombstone [only if that server has heard of the loss](bug-empty-survivor-left-no-tombstone.md).

A member that is cut off from one server for a whole keep time, while watchers reach that server, still loses its parcels there. Its lists say so.

## The six rules were a wrong guess

These were the rules at `325c1a76`. A group had an entry on each server, and each entry's record named the others.

1. **A join fixes the identity.** A member never chooses a group again, and a call judges only the record that it has looked up on every server.
2. **A missing entry is lost,** and says nothing about the others. A group ends only by a close, or when no server has an entry.
3. **A close is written** into each entry's word, and whoever sees it finishes it. The entry then stays as a **tombstone**, with its name and record, unless the closer has reached every entry.
4. **A new group needs a majority of the servers.** Any two majorities share a server, so the creator meets an earlier group. They must share one more for each server that may have lost such a group, or was added while such a group was missing on another.
5. **A longer keep time needs every entry.** The record then says that this time is confirmed.
6. **A loss is noted in the record before its evidence goes.** `server remove` and `audit --repair` do that, and a removal also copies the leaving entry's record, time and close to the group's other entries, or to a new one if those are lost. So does a member that meets another group of its name. An entry that expires with parcels, or knows of a loss, leaves a tombstone, so that a member which reaches the server later still meets it.

We guessed that clients could agree about a group without anybody deciding, if they only refused whenever they were unsure. But the rules were a consensus protocol whose voters lose their memory at each reboot, and whose membership changes.
Each fix kept one more piece of evidence alive, and the next review found a way to lose that piece too. By `325c1a76`, [48 bugs](380-the-wardens-decide-the-map.md#the-problem) had come from groups.
The sign that we missed is in rules 4 and 6: once a design needs majorities, and records that outlive their servers, it needs a replicated log on disks.
