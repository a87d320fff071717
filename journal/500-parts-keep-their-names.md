# 500. Parts keep their names, and a shelf says where they went

## The problem

References and links name a server and a slot. So one parcel blocked a server's removal for as long as its job lived, and a lost server lost its parcels.
We want drains that move every parcel, and two copies as an option. References must stay as they are, and reads must go on without the wardens.

## The options

| Option | Why it lost, or won |
|---|---|
| Arrays of slots that the map gives to pairs of servers, with one index on both | Both slots must be claimed before either is committed, so one driver waits for another server. 1,024 servers with eight partners each need 4,096 entries in a map of 64 KiB. Each new pair needs the wardens, and old references cannot move. |
| Each copy is a whole parcel, and a move seals it again | A drain of one server of three needs room for all of a parcel that spans them. If one copy lies on servers 0 and 1, the loss of server 2 leaves no place for the other. |
| A moved part lies where a hash of its nonce says | A table that grows only when it is full has no room at a given place, and `Gone` would need every server that might have the part. |
| **A part is sealed as before, and only a part that has moved is looked up** | A put with one copy does not change. The map has at most one record for each server, and none until something moves. Any part can go to any server, also one of format 7. |

## The design

**Names.** Each copy of a part has a `Name` for ever: its *shelf*, which is the number of the server where it was first sealed, the parcel's nonce, and a *piece*.
The piece is `ROOT` for a root, the first slot for another part with one copy, and the part's number in its tree if it has two.

**Shelves.** The map has a `Shelf` for each number from which parts have moved. That names an *index*, which is an immutable hash table from names to places.
The index is stored as two or three plain parcels in different racks. Those are never looked up: to move an index, the wardens write another.
A name that the index lacks is still where it was sealed. A moved part is a *guest*: an ordinary part in any slot of its group's share, whose body also says where it was born.

**Two copies.** Each *part* has a twin on another server and rack, and links come in pairs. A reference has both roots. Each twin knows the other's name.
The sealer seals the leaves, then the second root, then the first root. It then *pairs* the second root by a CAS that tells it the first one's slot, so that either root gives the whole reference.

**A free** of a parcel with several parts or copies READs all copies of the root, marks them as abandoned, and then frees from the leaves up. A searcher finishes any marked root.

**The client's one rule.** A part that is found counts. A part that is missing, marked or freed counts only if its server, *asked afterwards*, has no map in which one of that part's shelves differs or is moving.
Otherwise the call begins again, and gives `Busy` at its deadline. No clock and no warden takes part.

### The wardens' procedure

A drain copies a part from its own server. A repair copies it from its twin. Either is the *source*.

1. Seal guests on any servers whose racks differ from the twins'. Skip a root that is unpaired. Write the new index. Nobody can find any of this yet.
2. Commit `is_moving`, and publish that on the sources' servers. Frees of these shelves now wait.
3. READ each source again. Free the guest unless the source is still FULL, and has the same nonce and mark.
4. Commit the new index, and publish it. A repair also sets `has_strays`, since the silent server may come back with the old copies.
5. In a drain, free the sources, once their server has that map. Free the old index likewise.
6. Commit the end of `is_moving`, and publish that.

A part is *garbage* if the committed index has its name at another place, or if it is a guest that the index lacks. The leader frees garbage, after it has published its map on that server.
A new leader does so before step 6. `has_strays` is cleared once the server has been swept, replaced or removed. Until then the index keeps the names of freed parts too.
Otherwise each new index drops them, and a shelf whose index is empty leaves the map.

**No server is ever declared out.** A free waits for a silent server until its copy has been replaced, or the server is removed or formatted. So a copy that was not replaced is simply valid
when its server returns, even if both servers were away. A client that is cut off together with that server can read a parcel that others have freed, until it sees a newer map.

### Lists

The wardens record whether a share may have parts with one copy (`has_singles`). Its word has the opposite bit, which the leader clears after that commit.
So a group that has sealed only pairs on a server needs the wardens once more for its first single copy there. The loss of a share without singles sets no `PartlyLost`, unless another rack's loss is still unrepaired.

A list may skip silent shares without singles, if those that are not yet `covered` by a repair lie in one rack, and the group is not `exposed` by an unrepaired removal or format.
It looks up each root of a shelf that the map has, and begins again if the shelves changed meanwhile.

### Why a free marks both roots first

With two copies, a reader that finds one root missing and the other server dead must still say `Gone`. Otherwise every parcel that was ever freed would give `Busy` until an operator removed that server.

| Rule | Why it lost, or won |
|---|---|
| `Gone` only when both roots are missing | It is `Busy` for ever beside a dead server, and so is a repeated free. |
| `Gone` when either is missing, and a searcher frees a root whose twin is missing | A freer that dies between the two lets the parcel come back. A repair that discards one root makes the searcher destroy the good one. |
| **Mark both, then free** | A root that is missing under its own format proves that the other is marked. Nothing is freed because something else is missing. |

The mark existed already, for parcels that had lost their first leaf. Other frees were recognised by that leaf, which had to lie on the root's server. A move breaks that rule, so every free of a tree now marks.
That deleted the searcher's own walk of trees, and the stamps by which a repair was told from a free.

## What it costs

`keelring-lab parcels --copies` has the figures, which are in [501](501-hedged-reads-and-the-cost-of-two-copies.md).
A parcel that has moved costs two or three more round trips for each level of its tree, when it is opened. Nothing caches an index.
A free costs one more round trip for each level, to ask for a move. An index takes 43 bytes for each moved part and copy, and is written whole for each batch.

## What we got wrong

- The first plan let a repair skip marked roots. A free that had marked one root when the other server died would then have been `Busy` for ever.
- The searcher first took the leaves of a pair for orphans when the first root was missing. `audit --repair` can discard that root, so it now asks for the second too.
- An index first had plain checksums, and so needed a second look at its slots. They now cover the nonce and the bucket's number.
- Shares expire one by one while a server is silent. A root could then be missing without a free, so a free could succeed while its twin lived on. The shares that have pairs now expire together.
- A sealer that lost a root's server before the pairing first freed its own parts. The wardens had already begun to repair them, and it never freed the guests of the lost server. It now only fails, and leaves a whole parcel or orphans.
