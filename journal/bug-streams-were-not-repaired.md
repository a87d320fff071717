# A stream's second copy was not restored, and streams blocked a drain

**Found by** an independent test of the client libraries.

**How it showed, and why.** The first two lost a stream with two copies to two failures that were 70 s apart.

| Symptom | Cause |
|---|---|
| No repair beside 120 `one_server` streams that were writing to the silent server. | One thread tended all streams. It waited for each write until the owner's deadline, and then spent 3 s on each such stream in every pass. |
| No repair beside a small, full server, although another had room. | A stream's pass ended at the first chunk that was refused, although the next one needed another server. |
| In a pool of two servers, a stream with two copies and an overflow never left a drain. | The keeper gave up for lack of a second server before it tried the overflow. |
| A `one_server` stream stayed half moved while 89,000 pages were free. | Its first moved chunk chose the new home for good, whatever its room. |
| Found by reading: no repair in a pool of three while another server drained. | The draining copy did not count, and two new ones had no places. |

**Fix.**

- Streams with two copies have their own thread. It makes all repairs before any move, and a draining copy counts for a repair.
- A pass tries every chunk, and waits for none of the owner's writes. It remembers which choices of servers have refused a write or stalled a read. So each failure costs its time once in a pass, and not once for each stream or chunk.
- A chunk goes to the overflow if the servers that lend are in too few racks.
- A home that cannot take a chunk that must move gives way to the next server, and the chunks that have moved follow. Once every server has proved too small, they stay where they are, so the stream is split and the drain ends.

**Not chosen.** A first draft remembered refusals for each stream. Many streams would still have cost a failure each.

**Cost.** A client with both kinds of stream has one more thread. A `one_server` stream can be copied once for each server that is too small.

**Tests.** These are in `crates/keelring/tests/client/stream_copies.rs`, in the table's order:
`streams_that_wait_for_a_silent_server_hold_up_no_repair`, `a_full_server_stops_no_repair_that_another_can_take`, `two_copies_that_a_drain_leaves_one_server_for_go_to_the_overflow`, `a_stream_on_one_server_leaves_a_drain_although_its_next_home_is_too_small` and `a_draining_server_keeps_its_copy_while_the_other_is_repaired`.

## The fix let a pause split a stream

An independent test of the fix paused a node for 20 s while a chunk of a `one_server` stream was being written. The keeper took the silent home for one that is too small, and kept that mark. When the node was back, it moved chunks until a small server was full, and left the stream split. That server's reboot then lost it.

Now only a lack of room makes a home give way. A silent home has the only copies, so the keeper waits for it. The cost is that a drain also waits if the stream's new home falls silent. `a_stream_on_one_server_waits_out_its_servers_pause` fails without this.

## A slow drain still put repairs off

The same test drained a server over a link of 40 Mbit/s. Two reboots that were 50 s apart then lost a stream of 16 MiB with two copies. The keeper looked for failures only between passes, and a pass of moves had no bound.

Such a pass now ends 2 s after its first moved chunk, and the next look follows at once. Counting from the first success keeps a slow refusal from starving the chunks behind it. The cost is that each of these passes meets such a refusal again.

The tester's script lost the stream in 2 of 2 runs before, and kept it in the one run after. `a_slow_drain_holds_up_no_repair` adds 150 ms to the round trip of the drain's target, and fails without the fix. Its first draft added 350 ms, and then no chunk moved in 30 s, with the fix or without. The likely cause is the 3 s deadline of a move.
