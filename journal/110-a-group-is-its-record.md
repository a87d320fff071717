# A group is its record

**Status:** the groups' entries on the servers are gone, and [the wardens decide](400-the-wardens-decide-about-groups.md). This was adopted, in `layout/group_record.rs` and `parcels/{groups,survey}.rs`.

## The problem

Only a name tied a group's entries together. An outside attack showed three results. A job's second `close` destroyed its next run's parcels on a server that had been added in between. A job that
restarted inherited half of its predecessor's parcels. And after a server was formatted, a member silently made its entry anew, so `list` gave half of the group with no error.

## The options

These were compared on paper. Only the last was built.

| Option | Verdict |
|---|---|
| One home server holds the group's lease. | Losing that server would lose the parcels on all the others. |
| A random id, chosen by the creator. | Creators that race, or that reach no common server, choose different ids for one job. The servers need an arbiter, and a rule for merging besides. An id also says nothing about loss. |
| An id, and a bit for each server that has had a part. | An entry that is made anew after a format sets the same bit, and hides the loss. |
| **For each server, the token of the group's first entry there.** | The tokens are as good as random, so the record is the id. Racing creators already agree on an entry on each server, so they write the same record. A token without its entry proves a loss. |

A token is recorded when the entry is made, and not at its first seal. That keeps a round trip to another server out of the seal, and lets a seal go on while other servers are down. The price is that
a list reports a lost server even if the group had no parcel there. `list_surviving` gives what is left. A removal in good order proves that the server had no part, so the settings remember that
server's format, and its tokens are then ignored.

A new entry needs only one older entry to name it. The records then form a strongly connected graph, so any set of survivors names a lost entry. Asking all older entries would stop seals while any server is down.

## What it cannot know

Members that never reached a common server, and one of whose servers then loses its memory before they meet, leave no trace of each other. Only a quorum at the join could prevent that, and a join would then fail in an outage.

## What failed

- A survey is not a snapshot. A record that is read on one server can name an entry that was made after the lookup on another. That looked like an ended group, and would have split a job whose members start together.
  A survey is now repeated until every missing token was known before it began.
- A close at first surveyed before it ended anything. The suite `handovers` noticed that its race with a seal no longer happened, and in an outage the close would have taken effect only after 2 s. A member that has an entry on every server now ends those first.
- The simulator at first judged `PartlyLost` like `GroupEnded`, which is wrong for a member that joins after the loss (seed 100189115 of `parcels`). It now demands that some server really has lost its memory.

## A distant member

A member 210 ms away took a seat under a reclaimer's lease of 500 ms, lost it to a near warden, took another, and renewed the group's word all the while (seed 100191997 of `parcels`). Two rules replace that. A client that
loses such a seat stops. And a client that could not keep one, because 24 of its round trips exceed that lease, only marks the group as ended and gives the others two scans to begin.
Freeing through the member's own seat was considered. It cannot be fenced, but it makes the end as slow as the member.

The suite `groups` has a script for each rule, and a planted bug for each.
