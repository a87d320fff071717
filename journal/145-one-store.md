# One store for parcels and streams: stored data waits, and new data goes elsewhere

**Status:** adopted. It changes [65](65-a-stream-writes-behind-and-reads-ahead.md).

## The problem

Parcels and streams each had a loop that grabbed, wrote and tried again, and the loops disagreed. At a client's limit a parcel failed after 1.5 s as full, and a
stream failed after 30 s as busy. A stream's read waited for a silent server, and a parcel's read failed at once. A seal or a free gave up after 2 s.
So a restart of 0.3 s killed a Dask job whose data was intact. The simulator ran neither loop.

## The choice

`protocol::store` now makes all these decisions, with no clock or socket of its own. The library runs it on the caller's thread, and the simulator runs it as a task.
Streams fail with the library's one `Error`.

| Question | Options | Choice |
|---|---|---|
| Where does a read wait? | Inside each READ, or around the whole call | Both. A READ waits, so that a long read keeps its progress. The call is repeated from the top, because a server may have been formatted or removed meanwhile. |
| Where does a failed chunk go? | To any fresh pages, as before; or to a server that this call has not found silent | The second. A server whose channels are stuck still renews leases, so its reserve would supply the same chunk again and again. |
| How much of a `put` moves? | Only the pieces that failed, or all of it | All of it. Pieces that had reached the silent server would make the seal wait for a server that may never return. |
| Does a seal that meets a silent server move? | Write the parcel again elsewhere, or wait | Wait. The first seal may have been committed, and a list would then show the parcel twice. |
| Does a group's close wait? | | No. The group ends by itself on that server, and no job should wait 30 s for that. |
| Is a stream's failure final? | It was. | No. A chunk keeps its bytes until they are in the pool, so nothing need be lost. A failed append is undone, and a reader is served from those bytes without waiting. |

Only the second row was tried both ways, as the planted bug `chunk-returns-to-its-silent-server`. The others were compared on paper.

An append that can be undone is what lets an engine carry on with its disk in the middle of a file. To make the undoing cheap, an append that does not fit in the
current chunk first sends that chunk off. Less than a page then needs to be remembered.

## What we measured

    cargo test -p keelring-cli --test commands rolling_restart_gives

Four clients put, open, read, list and free parcels, while each of three memory nodes is killed and started again, one of them after 3 s.
At a41b433 the test fails with `Busy(Unreachable)` at the first restart. Now no call fails.

## What failed

The first version spun when a grab was refused without waiting, as it is near its deadline. Real time hid that, and the simulator hung at once. The store now pauses after such a refusal.

The simulator then found two waits below the store. While a transfer took a second to find its server silent, 10 of 500 runs stored a chunk too late. The quicker
finding of silence cured those. But the new pipeline replaces a stuck channel for as long as the server renews leases, so in all 50 runs with such a server a chunk waited for up to 20 s.
A job now says whether it `can_move`, and such a job fails at its first stuck channel. A shorter deadline for each attempt would have done that too, but would abandon a large
write on a link that is merely full.
