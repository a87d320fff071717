# Evicting a client, and removing a server

**Status:** adopted, in `crates/protocol/src/admin/{evict,remove}.rs` and `crates/protocol/src/client/driver/membership.rs`.

Both operations take something from a client that may be running, paused or cut off. The options were compared on paper,
and planted bugs show that the chosen steps are needed.

## Evicting

| Option | What goes wrong |
|---|---|
| Fence and reclaim at once, as for a dead client | The victim's lease has not expired. Its writes can land on pages that have a new holder. |
| The command fences, sleeps for a lease, and then reclaims | If the command is killed, a warden takes the seat for that of a dead reclaimer, and finishes after half a second. |
| A seat state `Evicted`, which every failure detector times for a whole lease | A victim that sleeps until its seat is free again sees an ordinary lost lease, and rejoins. |
| **That state, and first a ban on the client's random id in the settings** | Chosen. A client reads the settings before it joins. |

A seat shows its previous holder's id for a moment after a join, so the command must pass over a seat that is new. At first it passed
over every seat with an empty ledger, since such a seat has no pages to lose. One simulated seed in 10,000 showed the flaw: the victim's
first commit was still in the network, and landed after the command had looked. The victim then grabbed a page after its eviction. Now a join
always writes the same heartbeat, and only a seat that still has that heartbeat is passed over.

Another seed showed a mistake in the new check. A victim stopped on reading its ban, and the fence came 4 s later, which rightly
started the wait of one lease again. The deadline for its pages now runs from the fence.

## Removing

A removal must know that no client holds a page of the server, and that none will take one.

| Option | What goes wrong |
|---|---|
| Wait until the clients' published counts are zero | A paused client that has not seen the drain takes a batch afterwards. |
| Drain, and then wait for a fixed time | A pause can outlast any fixed time. |
| **A client leaves its seat when it has nothing left there, and the removal requires that no seat is leased** | Chosen. The seat is the acknowledgement, and the lease already deals with clients that never give it. |

One race remains: a client that saw the server lending, and joins after the removal has read the seats. It is closed as in Dekker's
algorithm. The command writes "draining" and then reads the seats. The client takes its seat and then reads the settings word. The
server's state is in that word itself, so this holds even if the copy of the settings is corrupt.

One seed in 12,000 found a false `Empty`. A client was cut off from a server while that server was draining. The drain was called off, and
the only other server was removed. The client still believed the word that it had last read, so it knew of no lender, and none of no lenders had
a page. A server's word now counts only during a session, and a client that knows of no lender answers `Busy`.

A client without a seat keeps its failure detector running, since the last holder of a draining server may die.

Servers keep their numbers, and a pool file has an empty address where one was removed. I had planned to take a removed server out of
the client's cache. Leaving it there as a server that drains for ever is simpler, and a flush that races with the removal then
needs no special case.

## After a removal

An independent check of real processes found two defects.

**A parcel on a removed server gave `Busy` for ever**, because the parcel calls could not tell a removed server from a silent one. Such a part now counts as missing.
The client's own settings are not proof enough: a new server may have taken the number a moment ago, and its parcels would read as `Gone`. So the client
reads the settings of every other server first. Only a reference to a number outside the pool pays for that.

**A server that was removed by force could come back and confirm writes.** [Decision 96](96-a-restarted-node-catches-up.md) has since closed this. A client with an older pool file started while the other nodes were frozen,
wrote 2,000 pages and 30 parcels to the removed node, and lost them all. None of these options was built:

| Option | What goes wrong |
|---|---|
| A warden writes the removal to the node when it answers again | A client can be there first, and a pool need not have a warden. |
| The node refuses to start if its pool file shows the removal | The machine was down, so its file is the old one. |
| A new client takes no page until a second server has answered | It closes the gap for one removed server, but no client could start while only one server is up. |

Until then, the command and the promises stated the limit and its remedy, which was to delete the region file.

## Adding a server, killed twice

About one seed in 30,000 of the suite `operations` ended with every `server add` refused, because the format was unfinished. The first
attempt was killed while the CAS that names the server was still in the network. The second attempt read the settings before that CAS
landed, so it began to format the region again, and was killed too. The server was then a member, and `add` never formatted a member.
The second format was also unsafe, because a client could join between its look at the seats and its first WRITE.

| Option | What goes wrong |
|---|---|
| Format a member whose format is unfinished | The pool recovers, but the needless second format can still take a new client's pages. |
| Keep a finished format that an earlier attempt has left, if the geometry is the same | A killed attempt's WRITE of zero can still land after the next attempt has looked. |
| **Both** | Chosen. A member is formatted only if the settings name it, since a pool file may list a server that was removed. |

Seed 122139 failed before the change and passes after it. `keelring-lab sim --suite operations --first-seed 81000000 --seeds 60000`
had no failure. The two tests `a_repeated_add_*` in `crates/cli/tests/commands/changing.rs` each fail without the change.

Seed 70014597 is also reported as `stuck`, for another reason, and **still fails**. Its storm arms many pauses and restarts of one node, and each
waits for a client's step, so they are still striking after two minutes. One of them leaves a client's claim on that node's settings.
The operator must then wait for a lease within one session, and the node never stays up for so long. The suite's limit of 120 s
counts this time, although the faults have not healed. The limit was left as it is.

## Planted bugs

`scripts/mutants` has `evict-without-a-wait`, `remove-ignores-seats`, `join-ignores-drain` and `evicted-client-rejoins`.
The simulator's suite `operations` must catch each.
