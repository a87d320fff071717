# An independent review of the node's fixes

A reviewer who wrote none of these fixes tried to break them, by reading and with real nodes on loopback.
"Its case holds" means that the program which first showed the bug was run again, after it had been adapted to wire version 4 where necessary.

## Security

| Fix | What was tried | Verdict |
|---|---|---|
| [Connections from port 0](../bug-connections-from-port-zero.md) | Both accept loops were read. | Its case holds. |
| [A relayed handshake](../bug-relayed-handshake.md) | A reused number with an older pool file, a host's other address, a new node, a port that is held behind a tunnel, and a mistaken `server add`. | Its case holds, but each of these got round the fix or was harmed by it. [One way](../bug-number-admits-any-address.md) is now closed for pools on the network, and [the harm](../bug-direct-client-renames-a-node.md) is fixed. **Three ways stay open**, on loopback and with `--relayed`. |
| [A borrowed keyring name](../bug-borrowed-keyring-name.md), [a retired key](../bug-retired-key-opened-a-session.md) | Skipped and reversed changes of the key, by reading. | Their cases hold. A client that skips a key is not moved to the next one, so its session ends with the old key and it connects again. |
| [Strangers at a busy node](../bug-strangers-filled-a-busy-node.md) | First messages from before the node's start. | Its case holds. Those messages kept clients out, which is [fixed](../bug-old-first-messages-fill-a-node.md). |
| [A region that others could read](../bug-region-that-others-could-read.md), [a planted pool file](../bug-planted-pool-file.md) | Reading. | Their cases hold. |
| [Three small leaks](../bug-three-small-leaks.md) | The quoted key, the lock and the key thread's own table of files were read. The terminal escapes were not. | Nothing was found. |

## Storage

| Fix | What was tried | Verdict |
|---|---|---|
| [Zeros on a full btrfs](../bug-full-btrfs-reads-as-zeros.md), [`NoSpace` for a written page](../bug-no-space-for-a-written-page.md), [an empty put](../bug-empty-put-in-a-restart.md) | Reading. | Their cases hold. |
| [A full tmpfs](../bug-full-tmpfs-stops-the-allocator.md) | `keelring up` in a small container. | Its case holds. `up --pages 1024` no longer started there, which is fixed. |
| [Overrun deadlines](../bug-parcel-calls-overrun-their-deadline.md) | The two runs under faults that had each shown it once, with the same seeds. | Both are clean, with 3,531 and 82,029 calls. |
| [RDMA transfers](../bug-rdma-transfers-need-the-node.md), [a repair's wait](../bug-repair-waits-for-ever.md), [the largest batches](../bug-largest-batches-break-the-session.md), [`evict`](../bug-evict-beside-a-silent-server.md) | Only reading. | Nothing was found. |

## Tests that were changed

| Test | Verdict |
|---|---|
| `out_of_files.rs` | Its newcomer now proves the key, as the fix demands. That left a node which cannot even shake hands untested, so `a_node_that_cannot_even_shake_hands_tells_its_sessions_that_it_is_behind` was added. |
| `strangers.rs`, `exhaustion.rs` | Only the handshake's layout and the visibility of two helpers have changed. They are as strict. |
| `device/stopped.rs` | It is stricter, since one more channel is opened, and all are in use at once. |
| The 64 seats of the pools for examples | These only set the examples up, and no assertion has changed. |
| `garbage`, seeds 2000 and 2001 | Both were added after the usual seeds, which run as before. |
| `evict_does_not_say_that_the_pages_of_a_silent_server_are_back` | It now expects exit code 0, and also demands that the false sentence is absent. It is as strict. |
| `an_evicted_clients_pages_wait_out_a_lease_and_then_all_come_back` | It counts the absences that begin up to half a lease after the order has ended, and not after it has begun. That takes in more pages, and both limits are unchanged. |

The tests in `impostors.rs`, `intruders.rs`, `full_file_system.rs` and `out_of_files.rs` ran 18 to 35 times each on four cores, beside eight busy loops, and never failed.
