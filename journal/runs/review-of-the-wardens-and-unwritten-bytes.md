# A review of the wardens and of unwritten bytes

An engineer who wrote none of it read the code at 76758b37, and then acted as an operator of small pools of real processes on loopback.
Those pools had one to three servers, one to three wardens, and no clients.

## Faults that were reproduced

| Steps | What happened |
|---|---|
| 1. A pool's only server comes up blank on another `--region`. The operator runs `keelring format`, as the warden asks. | The format could not find the wardens, and founded a new pool. The leader took over only regions in their old files, so the two never met. `limit` reported success and changed nothing, `doctor` found no fault, and `format --force` did not help. |
| 2. After a power cycle, one server of three has another `--region`. The operator formats all three, and a warden starts later. | The leader took two servers over. The third, which had been lending, was refused from then on, and only a format could bring it back. |
| 3. A pool is founded anew and adopted. Its warden is then replaced by one whose directory is from the earlier founding. | That warden kept its own map, and showed the dead pool's limits. It formatted a blank server into the dead founding, which split the pool. |
| 4. A read is cut short, as when another server fails, while none of its lists is outstanding. | The job was dropped without clearing its buffer, which kept the last holder's bytes. It is cleared now. The scene `zeros/cut-read` fails without that. |

The first three have one cause. The wardens preferred their own memory to a founding that the servers were really using. They now [follow that founding](../../crates/protocol/src/map/mod.rs), and the three runs end in a healthy pool.
The first draft of that fix gave up when one server was silent, so the third run was also repeated with a server down. One case is left as a stated limit: a moved region is still refused if its formatter's clock was behind, or its node has no stamp.

## Found by reading only

- Nothing cancelled the reservation of a failed `server add`. It counts as a silent server, so after all nodes have restarted, new clients would need a warden. `server remove --force` now cancels it.
- Without `/etc/machine-id`, a region's place includes the host name. A container that gets a new name is not formatted by itself.
- After a power cycle, returning wardens bring back a server that the operator has blanked out of the pool file, and replace the file's limits. The guide now says to remove such a server.
- `server add` does not warn that server number 32 makes every join fail.
- No document said that a client closes after 4,095 lost leases on one server.

## What held

- Two wardens: a restart of the voter, and its removal while it was frozen. It woke up, gave no old answer, and stood by.
- A warden on a new port, and a second warden on a copy of its directory.
- A new key under three wardens, followed by the death of one warden after another.
- A lone warden that lost its disk beside a blank server, and a power cycle that one voter of three did not survive. Both needed `warden remove --force`, and kept the limits.
- Malformed addresses and server numbers.

Reading found no fault in a deposed leader's verbs, the claims on cells, padding, seals, the handles of C, the tables of server numbers, or the stay of 90 ms.
None of those was run. Nor were RDMA, faults under load, or a pool of more than three servers.
