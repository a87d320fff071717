# The wardens decide the pool's map

**Status:** adopted, in `crates/protocol/src/map` and `crates/protocol/src/admin`. It replaces [58](58-settings-that-merge.md), and changes [96](96-a-restarted-node-catches-up.md) and [121](121-servers-come-back-by-themselves.md).

## The problem

No place decided. A change counted once one server had it, and readers guessed history from what was missing. The 204 bug files were model-labelled by mechanism:
29 came from the settings, servers, foundings and catching up, and 48 from groups, which have the same flaw. The ring, the ledger and the seats, with more code than the settings, had caused 7.

Each fix had added a rule: reserved revisions, settled limits, "in force but not saved", "not confirmed", credible removals, `server confirm` and `limit --restore`. And no rule could make a record outlive the memory that held it.

## The options

| Option | For | Against |
|---|---|---|
| **Raft among the wardens** | The record of a loss outlives the lost memory. Formats, quotas and repairs need a leader anyway. | Wardens get disks, and commands need them. |
| Registers in the servers' memory: CASPaxos, with acceptors driven by CAS | Nothing to install. An update takes four round trips. Ten Spin configurations of its cells, moves and groups held. | The voters are volatile, so ordinary reboots reach its *rebuild*. |
| etcd | Proven. About 1,100 lines fewer than registers. | The simulator would run only a stand-in, every client gains gRPC, and etcd trusts an old disk. |
| Disk Paxos, or a log on the servers | Well known. | A block for each client, or else snapshots and catching up. |

The registers were designed first, and estimated at 4,150 lines for the whole control plane, against 4,500 for Raft and 7,761 before. They lost when their rebuild was examined:

1. Spin found that a rebuild frees a confirmed parcel. It fences the registers, but not a paused sealer's share.
2. Rolling reboots during a move of the voters need a third area of memory, and end in a list that silently lacks a server's parcels. This and the next three were reasoned.
3. A closed group and its successor both survive, with generations that cannot be compared.
4. Members and watchers can follow different sets of voters, so a living group expires.
5. With two servers, any silence stops every decision, and each reboot needs a rebuild.

Patches for those would again have inferred history from what is missing.

## Decisions inside the design

**The command posts the verbs, and the leader only commits.** A committed map may be published by anybody, so a command can say which servers missed it. A long format also stays out of the leader's thread, unless it is automatic.
The old scenes, which kill and freeze an operator between any two verbs, kept their meaning.

**No `Lost` before a format.** The plan was to commit `Lost`, format, and commit `Formatted`. But a new format lends nothing until it is recorded, so one command that names the format which it replaces is enough.
It is also kinder. If a format of the wrong path dies half way, the right region is still the server.

**Two shared buffers, and not two for each warden.** The pages had to stay where they were, which leaves 232 KiB. That holds two maps of 1,024 servers, and no more. So writers still claim a buffer, and a dead writer delays one server's copy by a lease.
To fit, a server's record has no header of 256 bytes any more. Its geometry lies only with the wardens.

**Sections with digests.** The largest map has over 100 KB. A reader of a drain in it fetches a first KiB and under 4 KB more, and of an eviction at most 8.3 KB more. A unit test holds both bounds.
The writer still WRITEs the whole copy on each server, which is about 100 MB for one change in the largest pool. That has not been tried.

**A reboot is no longer needed for an automatic format.** A container that is replaced has the same boot id. The same machine, path and address, and a wait of four leases, remain.

## What did not go

The plan was to delete foundings, and to let restarted nodes lend at once in a pool without wardens. Both were wrong guesses.

- The guide formats before any warden runs, and wardens find each other through formatted servers. So formats that run side by side must still agree on which pool they make.
- Such a pool can still replace a region, by `format --server N`. If the old region then lent at once, a server would give pages from old memory, against the promises. So a fixed map keeps one merge: the later format of each server wins.

Two of the three stated ways to lose data only became narrower:

- A node that runs on after its removal by force is now told as soon as the leader reaches it. While a client reaches that node and nothing else does, only a stamp that expires could stop it. But grabs must go on without wardens.
- After a format with an outdated file, the wardens take the new regions over, and bring back the missing servers. Until a leader has done that, nothing that a client can reach knows better.

## How it is tested

The simulator runs the shipped leader and state machine over a stand-in for Raft, under which deposed leaders keep working and a fifth of the requests arrive again up to 3 s later.
The old scenes kept their faults. Where one demanded a refusal because too few servers could store a change, it now demands that the confirmed change reaches every server. The scenes `foundings/*` are new.

The first run found that the leader sent its own adoption through the door that refuses everything until the pool is adopted. A test with real processes found that `keelring limit` showed a fixed map's limits in the moment before the wardens took that pool over.
Rereading found a dead end. After a founding on other paths, the error advised `format --force`, which saw only fixed maps, and so never told the wardens. A forced format now looks for a leader.

Of 67 planted bugs, four survived the ported scenes at first. One was planted too weakly, two needed a better scene, and one depended on an unfinished change to the leases.

A later seed of `operators` found a loss. A forced addition that another had overtaken took the rival's stamp for a sign of an old region, and formatted a member. It now reads the region's own map first.

An independent review, with real processes, found three more faults. The wardens refused a lending server that had been founded on a new path. Wardens on the disks of an earlier founding went on with its map. And nothing could end a reservation.
