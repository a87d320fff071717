# 631. Strays without an index are doubted

## The problem

Only an index says that a silent server's copies were replaced. If all its hosts were lost along with the leader, [those strays counted again](bug-lapses-lost-living-parcels.md#a-stray-outlives-its-index), and a freed parcel came back.
We had thought that this needed two copies. A drain whose source falls silent just before it is freed leaves a stray too, and in a pool of two servers the index has one host.

## The options

| Option | Verdict |
|---|---|
| Keep the indexes in the wardens' log | An entry has 24 bytes, so a million moved parts add 24 MB to each snapshot. Not built. |
| Keep the unreadable shelf in the map | Every parcel of that server would be `Busy` for ever, also new ones. |
| Let those shares lapse | It is the least code, but frees parts that may be the last copies, and singles that never moved. |
| **The shelf names the groups whose roots there are in doubt** | Chosen. |

A shelf records whether its strays can be singles or pairs. When its index is lost, it keeps the groups that had that kind on the server. Such a root gives `PartlyLost`, and is not listed or copied.
It can be freed, and a twin that is not in doubt replaces it. Only roots matter, because a free marks them first. We named groups and not places, since a place can pass to a new group before a reader has the next map.

## The costs

A living parcel whose last copy is in doubt cannot be read, although its pages are kept. It could be before. The group can seal no more of that kind there, and the server cannot be removed in good order until those parcels are freed.
Other reads cost nothing more, apart from one READ for a root on such a server.

## Tests

The plays are in `groups/strays.rs`. One variant still raised the parcel: the wardens lost their disks, and every server with the later map lost its memory. Nothing is then left that has heard of the move, which is a stated limit.
`groups/stray-of-a-forgotten-group` has the same faults with one such server left.
