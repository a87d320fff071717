# A group's identity

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**Status:** adopted, in `client/parcels`. [The guide](../docs/parcels.md#a-groups-life) has the six rules. Two limits are [left](#what-is-left).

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
