# A second attack on groups and operations

**Status:** three defects are fixed. Three findings are under [Open](#open).

A reviewer who had written none of this code read it at 3a7f8b6, in order to break it: `client/parcels`, `admin`, `settings`, `client/servers.rs`, `free_stray_claims`,
the warden, and the node's admission on both transports. The reviewer's copy had one planted bug, a warden that ignored the region's path. The reviewer found it by reading, before any test or comparison.
All findings came from reading. The three defects were then reproduced in the simulator, and not on real processes.

## What broke

| What a user would see | Cause | Fix | Planted bug |
|---|---|---|---|
| After one reboot in 65,535, a job's next join gets an empty group, and its parcels on the other servers are given up. | A token has only a 16-bit hash of the random format id. With the same hash, a lost entry looks closed. | A formatter skips the ids that have the hash of the last format or of a retired one. | `format-repeats-a-hash` |
| A list lacks a parcel, and gives no error. | A root that failed its checksum was taken for a root that had just been freed. | The list reads such a slot's word again. If the part is still sealed, the list fails with `Corrupt`. | `list-hides-a-damaged-root` |
| A server that was removed by force counts as caught up. | After its format, a warden asked the other servers, and then marked whichever run of the node answered. | The warden marks only the run that it formatted. | `revival-vouches-for-a-later-run` |

Seeds 288 to 291 of `groups` and 300 to 303 of `reboots` are the scripts. A wider hash would also mend the first defect, but it takes bits from the entry's hash or changes the format.
That comparison was made only on paper. The settings do not remember formats that were lost before the last, so a group that is already partly lost keeps the old odds.

## Open

None of these was reproduced.

- **A repair discards a damaged root and leaves no trace.** The group's lists then succeed without that parcel. A read of its reference gives `Gone`.
- **A peer without the key can end a full node's sessions.** A node that has no file cannot see who is in its backlog. So one connection of a port scan starts the 10 s, if the node is exactly full.
- **A watcher never takes a mark away once another entry's server has been formatted.** `pass_time_on` waits for that entry, although a joiner does not. Until a member joins, each warden dials all servers at each scan.

## Suspicions that were wrong

- A format, or the erasure of tokens, might count no groups on a new session. But every READ of words also reads the number of entries in use.
- A warden's sessions might lapse while it dials a silent server for a mark. A dial gives up after about a second, and the keep-alive is 3 s.
- Two repairs, or a repair and a late joiner, might put a page back twice. Each repair holds a seat and sees the other, and a stalled repair cannot commit.
- `free_stray_claims` might undo a committed give. It reads the slots before the lease words, and a seat is live again only after its moves are finished.
- A session that is cut in a shortage might keep its file while it is idle. The worker's sweep closes it within a second.
