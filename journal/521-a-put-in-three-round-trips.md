# 521. A put in three round trips

## The problem

A put wrote its pages, and then found, claimed, committed and finished a slot: five round trips. A parcel of over 1 MiB took those four steps for its leaves, and again for its root.
With many small shuffle blocks, or with distant nodes, that wait is most of a task's time. The aims were three round trips for 64 KiB, and four for 2 MiB.

## The options

| Option | Round trips saved | Verdict |
|---|---|---|
| Remember the empty slots that a search leaves over | one for each level | **Kept.** A stale slot only loses its CAS, and the sealer then searches at once. |
| Claim while the pages are being written | one for each level | **Kept.** The claim lives only as long as its put. |
| Commit a root together with the leaves on its server | two | **Kept,** for one copy and up to 15 leaves. |
| Claim a slot for the next put behind each seal | the same one | Not built. It needs no second message to the background thread. But an idle member's claim would keep an ended group's place, and show as a part. |
| Post the finish behind the commit | one | Unsafe. A verb runs even if the CAS before it has lost, so a fenced client's pages would be both sealed and reclaimed. |
| Return after the commit | one | Not built. Every reader would have to wait for a dead sealer's lease, for a parcel that was confirmed. |
| Commit a root while other servers finish its leaves | one, if the parcel spans servers | Not built. A leaf whose finish times out is freed, and its root would then exist without it. |

Slots that share a commit can be finished in any order, also by a reclaimer. So a reader that finds a linked part FILLING under the link's stamp now tries again, and does not say `Gone`.

## The figures

`521/run` times puts from one thread through C, on six nodes of 1 GiB whose round trip takes 10.4 ms. These are medians, in round trips.

| Put | 916cbd94 | Now |
|---|---|---|
| 64 KiB | 5.0 | 3.0 |
| 512 KiB | | 3.1 |
| 2 MiB | 12.0 | 5.1 |
| 2 MiB, 300 ms apart | 12.5 | 6.0 |
| 64 KiB, 1.5 s apart | | 5.8 |

We expected 2 MiB to take three. But a list of WRITEs has at most 255 pages, so the write alone is three lists, and with `--latency-us` each of those took a round trip.
Behind a relay that delays the bytes of one node, 10 ms more on the link made a put of 64 KiB 30 ms slower, and one of 2 MiB 39 ms slower. That is three and four round trips.

After a second of idleness a channel assumes a narrow link again, and sends 48 KiB at first. That explains a part of the last row.
A parcel that spans servers takes two more round trips than one that does not. Two copies get the first two changes, but their two roots are still sealed in turn.
