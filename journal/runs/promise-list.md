# Everything that Keelring promises, at commit 5e5ad6e

This list covers data, answers, time bounds, crashes, hangs and security, and leaves out speed. An independent reviewer made it from the project's
requirements and the documents alone. It is frozen as the yardstick for later commits, so it describes the documents as they were at that commit.

Sources are in [`docs/`](../../docs) unless a path says otherwise, and `keelring.h` is [the C header](../../crates/ffi/include/keelring.h).
The last column names the verdicts by which [the history check](history-check-of-5e5ad6e.md) judges the row, over TCP and through the C library.
That page also says how the other rows were tried.

## The requirements

Keelring was built to meet these requirements.

| # | Promise | Source | Judged by |
|---|---|---|---|
| B1 | No page is ever held by two live clients at once. | requirements | `double_hold` |
| B2 | Every page is held by exactly one client or is in the ring. No page is lost. | requirements | `lost` |
| B3 | A crashed client's pages are in the ring within 5 s after its lease expires. | requirements | `late_reclaim` |
| B4 | A grab that cannot finish promptly is refused with an explicit empty or busy error. | requirements | `hung`, `odd_status` |
| B5 | A grab never silently returns a wrong page, also when the ring is nearly empty. | requirements | `wrong_page`, `double_hold` |
| B6 | A returned page is grabbable again within 1 s while its server is reachable. | requirements | `late_return` |
| B7 | An unreachable server's pages are refused, not guessed. | requirements | `guessed` |
| B8 | A server's ring state is intact when it returns. | requirements | `lost`, `evicted`, `corrupt` |
| B9 | A client that claims a slot, and then crashes or pauses for 2 s, stalls nobody behind it. | requirements | `late_return`, `starved` |
| B10 | The servers' CPUs never run allocator logic. Clients use only READ, WRITE, CAS and FAA. | requirements | not judged here |

## Pages

| # | Promise | Source | Judged by |
|---|---|---|---|
| P1 | No page is held by two threads at once, from the end of a grab to the start of the return. | promises.md | `double_hold` |
| P2 | A holder reads what it last wrote. | promises.md | `corrupt` |
| P3 | A grab ends by its deadline (5 ms by default) plus 100 ms. | promises.md | `hung` |
| P4 | `Empty` means that every server answered, and that no reachable page has been free for over 1 s, in the ring or in an idle reserve. | promises.md, keelring.h | `false_empty` |
| P5 | An exact grab gives all its pages or none. An up-to grab gives from one to as many as asked. | keelring.h | `wrong_page`, `lost` |
| P6 | After a deferred return the page is in the ring within 1 s, while the returner runs, even if it goes idle. | promises.md, keelring.h | `late_return` |
| P7 | A confirmed return and a flush succeed only when the pages are in the ring, whatever then becomes of the returner. After `Busy` the pages are still on their way. | promises.md, keelring.h | `late_return`, `lost` |
| P8 | A running client below its limit that keeps asking for one page gets one within 5 s, if others return 256 pages for each asker in the first half. With at most one other refused, 1 s. | promises.md | `starved` |
| P9 | When the rings run dry, other clients give up their reserves in about a second. | promises.md | `late_return` |
| P10 | Closing a client gives back every page. It waits about 2 s for a silent server, and 30 s for one that takes no pages. `connect` waits about 1 s. | keelring.h, promises.md | `late_return`, `lost`, `hung` (loosely) |

## Leases and outages

| # | Promise | Source | Judged by |
|---|---|---|---|
| L1 | Being idle or busy, or a pause, cut or stall of up to 2 s, never costs a lease. | promises.md | `evicted` |
| L2 | A server that is down, paused, slow or cut off from everybody costs no lease, however long that lasts. | promises.md | `evicted` |
| L3 | A lease survives round trips of 0.5 s on the client's own link. | promises.md | `evicted` (to 0.3 s) |
| L4 | A lease survives a client without files, and a node that keeps restarting, has stuck threads, or admits clients slowly or not at all. | promises.md | `evicted` (restarts only) |
| L5 | A client that has lost a lease is told before any further call on that server succeeds, and rejoins by itself. | promises.md, keelring.h | `untold`, `unserved` |
| L6 | A dead client's held, reserved and half-moved pages are back in time, even if the reclaimer dies too, and without a warden while a client runs. | promises.md | `late_reclaim`, `lost` |
| L7 | From 1 s into an outage, the server's pages are not handed out, read or written. | promises.md | `guessed` |
| L8 | The other servers keep serving meanwhile. | promises.md | `unserved` |
| L9 | After an outage, holders have their pages and contents, returns are delivered, and free pages can be grabbed within 1 s. | promises.md, operations.md | `corrupt`, `unserved`, `late_return` |
| L10 | When a server loses its memory, its holders get `LeaseLost`, and never another's bytes. | promises.md | `untold`, `corrupt` |
| L11 | A frozen client's late write never lands on a page that has a new holder, while the keep-alive is on. | README.md, protocol.md | `corrupt`, `parcel_corrupt` |
| L12 | A node refuses or wipes a copied, renamed or rolled-back region. A node that refuses to start has changed nothing. | operations.md, protocol.md | not judged here |
| L13 | With the keep-alive off, no page id is handed out twice, and damage is detected and repairable. | README.md, promises.md | not judged here |

## Transfers

| # | Promise | Source | Judged by |
|---|---|---|---|
| T1 | A transfer ends by its deadline. It fails about 0.25 s after a nearby server falls silent. | transfers.md | `hung` (the deadline) |
| T2 | A transfer waits out a lost packet, a full link or a pause, and is repeated on a new channel after a reset. | transfers.md | `unserved` (once the fault is over) |
| T3 | No part of a failed write lands after a later verb, on top of a later write, or after its page was returned. | transfers.md, keelring.h | `corrupt` |
| T4 | A transfer fails if the lease is lost meanwhile, even if all its bytes had arrived. | transfers.md | `corrupt`, `double_hold` |
| T5 | A submitted transfer gets exactly one completion, by its deadline. | keelring.h | `hung`, `odd_status` |
| T6 | After a failed transfer, the library no longer touches the buffers. | keelring.h | not judged here |
| T7 | No amount of page traffic delays the renewal of a lease. | transfers.md | not judged here |
| T8 | On a full file system, the first write to a fresh page gives `NoSpace`, and other pages still work. | operations.md | not judged here |

## Groups and parcels

| # | Promise | Source | Judged by |
|---|---|---|---|
| G1 | Any client with the reference can read a parcel any number of times, after its writer's death too, until somebody begins to free it or its group ends. | promises.md | `parcel_gone`, `unserved` |
| G2 | A read gives exactly the sealed bytes or an error. After an error the buffer is unchanged or all zeros. | promises.md, keelring.h | `parcel_corrupt` |
| G3 | The group is the one holder of sealed pages, whoever stops between whichever verbs. | promises.md | `double_hold`, `lost` |
| G4 | A group lasts while any member renews it, and then for its keep time. A job that restarts in time finds its parcels. | promises.md, parcels.md | `group_ended`, `parcel_gone`, `wrong_list` |
| G5 | A group's pages are back within 5 s of its end, or of the expiry of a client that died while sealing or freeing. A keep time is at most 1% long. | promises.md | `late_group` |
| G6 | A list has all the group's parcels, in the order of their keys, and no other job's. Otherwise it fails, as it does once a server has lost its share. | keelring.h, parcels.md | `wrong_list` |
| G7 | A list of the surviving parcels leaves out only those that were lost with a server. | keelring.h | `wrong_list` |
| G8 | A freed parcel is `Gone`, and its pages come back. A second free does no harm, and finishes a failed one. | parcels.md, keelring.h | `parcel_risen`, `late_group` |
| G9 | A close ends the group for all members, and frees every parcel. A second close does no harm. Joining the name again makes a new group. | parcels.md, keelring.h | `parcel_risen`, `late_group`, `group_ended` |
| G10 | A seal that fails with `Busy` or `LeaseLost` leaves a whole, listed parcel or nothing. Its pages are returned otherwise. | parcels.md, keelring.h | `parcel_gone`, `parcel_corrupt`, `lost` |
| G11 | Two clients that create one name at once get one group. | parcels.md | `wrong_list` |
| G12 | A `one_server` parcel survives the loss of any other server. | parcels.md | `parcel_gone` |
| G13 | Parcels do not depend on the caller's lease. One call reports `LeaseLost`, and may be repeated. | parcels.md | `parcel_gone`, `evicted` |
| G14 | In a read of many parcels, one that is gone, or a silent server, fails only its own reads. | keelring.h | not judged here |

## Streams and stored data

| # | Promise | Source | Judged by |
|---|---|---|---|
| S1 | A call on stored data waits for a silent server until its deadline and no longer, so a node's restart gives no error. New data goes to another server. | parcels.md | `unserved`, `hung` (parcels only) |
| S2 | A store into a full pool, or at a limit, fails after `full_wait`. | parcels.md | `hung` (the deadline only) |
| S3 | A stream gives the bytes that were appended, or an error. An append that fails has appended nothing. | transfers.md, rust.md | not judged here |
| S4 | A stream's pages go back when it and its readers are dropped. A dropped future returns its pages when its transfer has ended. | rust.md | not judged here |

## Operations

| # | Promise | Source | Judged by |
|---|---|---|---|
| O1 | The commands work on a loaded pool. Any of them can be killed and run again. | operations.md | `odd_status`, and every other verdict |
| O2 | Clients obey a limit within 1.5 s. A limit or a drain costs no page. A limit also binds a group. | operations.md, promises.md | `disobeyed` (clients only), `evicted` |
| O3 | An evicted client gets `LeaseLost` and `Evicted`, and never rejoins. Its pages come back after a lease, and B1 holds. | operations.md | `disobeyed`, `double_hold`, `late_reclaim` |
| O4 | A draining server lends nothing after 1.5 s, and keeps serving its holders and parcels. `remove` fails while it has either. | operations.md, parcels.md | `disobeyed`, `evicted`, `parcel_gone` |
| O5 | After `remove --force`, holders get `LeaseLost`, parcels there are `Gone`, and freeing them succeeds. | operations.md, parcels.md | `untold`, `odd_status` |
| O6 | Running clients use an added server within about 2 s. A process with an older pool file learns of it. | operations.md | `late_return`, `lost` |
| O7 | `group end` ends a group, and waits until its pages are back. | operations.md | `parcel_risen`, `late_group` |
| O8 | `audit` exits with 0 only if each page is in exactly one place. `audit --repair` recovers damaged batches and ledgers, and harms no holder. | operations.md | `lost`, `double_hold` (no damage is planted) |
| O9 | `format` without `--force` destroys nothing that is in use. | protocol.md, operations.md | `evicted`, `corrupt` |
| O10 | A change of key interrupts no session. | operations.md | not judged here |
| O11 | A restarted node gives no new lease until it has caught up. A warden formats only a rebooted, blank member. A format after a power cut restores servers and limits. | operations.md, protocol.md | not judged here |

## Bindings

| # | Promise | Source | Judged by |
|---|---|---|---|
| C1 | A stale, repeated, made-up or foreign handle or reference, a null pointer or a bad range gets an error code, and changes nothing. | c.md, SECURITY.md | not judged here |
| C2 | Any thread may make any call. A return that races with a transfer gets `IN_USE`. A bug gives `INTERNAL`, and never unwinds. | keelring.h, c.md | `crashed`, `odd_status` (no races on one page) |
| C3 | After `fork`, every call on inherited objects fails with `Forked`, and the parent is unharmed. | c.md, rust.md, python.md | not judged here |
| C4 | Structs with `size` work across versions. A C++ page may outlive its client. | c.md, keelring.hpp | not judged here |
| C5 | A Python read gives the right bytes or raises, and a file keeps its position after an error. Any thread may use or close any object. Holding the GIL costs no lease. | python.md | not judged here |
| C6 | Every promise holds on RDMA too, where a stopped node becomes an outage within 250 ms. | rdma.md | not judged here |

## Engines

| # | Promise | Source | Judged by |
|---|---|---|---|
| E1 | Dask: no failure gives wrong or missing rows. A dead worker takes no finished work. A full or absent pool falls back. Pages are freed after `keep`. | dask.md | not judged here |
| E2 | Spark: jobs need no change. A killed executor loses no output in the pool, a node's restart fails no task, and lost outputs are made again. Pages come back. | integrations/spark/README.md | not judged here |
| E3 | DataFusion: a query gives the right rows or an error. A full or absent pool continues on disk. Pages come back. | datafusion.md | not judged here |

## Security

| # | Promise | Source | Judged by |
|---|---|---|---|
| X1 | A peer without the key gets no session, and a recorded handshake opens none. The key is never on the network, in the pool's memory, or in Dask's graph. | SECURITY.md, dask.md | not judged here |
| X2 | A peer without the key cannot keep clients out, use up a node's files or log, or exhaust a warden through its metrics port. | SECURITY.md | not judged here |
| X3 | A retired key admits nobody, and its sessions end. Only its owner can read a pool file that Keelring wrote. | SECURITY.md | not judged here |
| X4 | A malformed request ends only its own connection. No request touches memory outside the region. | SECURITY.md | not judged here |
| X5 | No bytes in a server's memory make a client panic, or post a verb outside the region. Safe Rust causes no undefined behaviour. | SECURITY.md | not judged here |

## Promises that the list first lacked

A second independent reviewer compared the list with the same documents, and added these rows.

| # | Promise | Source | Judged by |
|---|---|---|---|
| M1 | A list of the surviving parcels has none that was lost with a server. G7 gives only the converse. | keelring.h | not judged here |
| M2 | A node that is started on a wrong or blank region, and corrected within four leases, costs no page. | operations.md | not judged here |
| M3 | An open parcel writer keeps its process a member of the group. | keelring.h | not judged here |
| M4 | A C call that fails changes nothing, unless its description says so. A seal with a bad argument spends no handle. | keelring.h | not judged here |
| M5 | For 1 s from the start of a confirmed return or a flush, the client takes nothing from the ring, unless one of its threads starts a grab. | promises.md | not judged here |
| M6 | `TooFew` means that fewer pages are free than were asked for. `TableFull` means that a server has no room, and a server holds one group for every four slots. | operations.md, parcels.md | not judged here |
| M7 | `status` exits with 1 if a server cannot be used. | operations.md | not judged here |
| M8 | The most specific limit applies, and sealed pages no longer count against their writer. The commands record limits and servers in the pool file. | operations.md, parcels.md | not judged here |
| M9 | Removing the package keeps a server's pages. Nodes, wardens and clients of one wire and format can be restarted in any order. | operations.md | not judged here |

## Where the documents promise less than the requirements or the contract

"The contract" is the maintainers' detailed statement of the six promises, from which [the page on promises](../../docs/promises.md) was written.
Each item is from that page unless it says otherwise.

**Less than the requirements, with the contract's consent**

1. B1 and B10 do not hold together for a page's contents: only the keep-alive, which runs on the server's CPU, stops a late write.
2. B3 needs a running warden or client, and holds only up to a measured volume. That measurement is of older code.
3. B6 holds for a deferred return only while the returner runs. A page in another client's reserve counts as grabbed.
4. B7 begins only 1 s into an outage. B8 does not cover a server that loses its memory, and a restarted node gives no new lease until it has caught up.

**Less than the contract**

5. B1 and P2 can fail after a rollback of a server (old contents for half a second, or unnoticed for ever), for a cloned client, and on a node that runs on after `remove --force`.
6. The contract excuses no slow link. L3 ends at 0.5 s, and a client over 150 ms away can lose its lease while a server keeps restarting.
7. L2 holds for only about a minute when the server keeps restarting, admits clients slowly or has stuck threads. A node with room for under a quarter of its clients can cost leases.
8. B3 is later when nobody watched the crash (up to two leases), when over two reclaimers die, when every watcher is over 20 ms away, and by up to a minute on a restarting or overloaded server. Recovery needs round trips of under 1 s.
9. G5 is later while clients hold every seat. A keep time runs only while a watcher runs, and watchers that live under 3 s do not count.
10. After `remove --force`, a parcel's pages on other servers may stay until its group ends, though its free succeeded (parcels.md).
11. P3 may fail on full cores, in the kernel or in `malloc`. In a shortage, grabs with deadlines under 50 ms are refused at once, and large grabs are put off for about a second.
12. B6 may take over a second to reach a thread on full cores, ends at about 25 million pages a second from one client, and waits up to 30 s while dead givers' slots fill the ring.
13. B4: a dead client's seat is unusable for 30 s, so about 100 crashes a second lock new clients out.
14. A limit can be passed by racing seals, and a crash can leave a group's count too low (parcels.md).

**Admitted as open defects**

15. G4: a group ended under a member in one simulated run, and 54 other seeds failed.
16. G5: pages come back late if the last join missed a server, and nobody watches those that it reached.
17. G6: after `audit --repair` has discarded a damaged parcel, a list omits it without an error.
18. P8: a caller starves if it asks less often than twice a second, or is over 225 ms away, or while another thread of its client keeps flushing.
19. B6: stopped waiters can hold a returned page back for over a second, and a rare late return is unexplained.
20. L8: at full size, grabs are refused during another server's fault.
