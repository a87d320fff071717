# 632. A dead job's pairs wait for an operator

## The problem

A job with two copies that dies together with a server keeps its pages on all others while that server is silent. We tried to end this, and found no way that loses no confirmed parcel.

## Why

The leader reads the same bytes in these two plays, for as long as the cut lasts.

| Play | What happened | What it demands |
|---|---|---|
| `groups/death-beside-a-silent-twin` | The member and server 0 died. | The pages are back 5 s after the keep time. |
| `groups/split-with-moves` | The member runs beside server 0, behind a cut. | A pair on servers 1 and 2 is whole afterwards. |

| Option | What it frees | Why not |
|---|---|---|
| End the group in time, or after a longer grace | Everything | A running job loses parcels that were confirmed with two copies, even where it renews. |
| Free only the copies whose twins are on the silent server | 1 in 32 of the job's pages, with 32 servers | It gains little. That server's loss would then take both copies, and readers take a missing root for a free. |
| Take a refused connection for proof that nobody renews there | Everything, if only the node's process died | A firewall refuses too, and a dead machine does not. |
| **Keep the pages, and tell the operator** | Nothing by itself | Chosen. |

`keelring doctor` now names such a group, and the cures. The removal of a dead server frees the pages. The known issue and its test stay.
