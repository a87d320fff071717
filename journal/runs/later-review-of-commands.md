# A later review of the commands and of foundings

An independent reviewer read four fixes, reran the cases that had shown their bugs on real processes, and tried variants.

| Fix | What was tried | Verdict |
|---|---|---|
| [Commands believed a stale server](../bug-commands-believed-a-stale-server.md) | Its cases again. Two of three machines gone while the survivor restarts, one gone and one blank, and two wiped. | Its cases hold, and each refusal has a way out. In a pool of two, a confirmed limit can still be lost, which is now a known issue. A server that was drained in its absence, or had missed a format, [still vouched alone](../bug-one-server-vouched-alone.md), which is now fixed. |
| [A restarted node answered for parcels](../bug-stale-node-answers-for-parcels.md) | Its cases again, and a client that still had a seat on the node. | It holds for new clients. The client with a seat was told that a live parcel was gone, and could join a closed group. That has since been fixed for a restarted node, and is a known issue for a paused one. |
| [A founding beside a healthy server](../bug-founding-beside-a-healthy-server.md) | The code was read, and its scripts were run. No new variant was run. | Nothing was found beyond its known issue. |
| [A wipe split a founding](../bug-wipe-splits-a-founding.md) | The same. | Nothing was found. |

## Tests that were changed

| Test | Verdict |
|---|---|
| `set_limits_together` | It is as strict. It still demands that the lonely limit lasts. It used to demand success, which was the bug in a pool of three, and now demands the exact outcome for each size of pool. |
| `settings_outlive_a_killed_writer_a_corrupt_copy_and_the_loss_of_each_server` | It is stricter. It adds a refusal, and the author of the later change still never sees the earlier one. |

## What was noticed and not pursued

- A format that is killed after it has written the region, and before it has told anybody, leaves its record on that server alone until a warden spreads it. The command has not reported success then.
- The overlap of majorities assumes that the vouching servers know the pool's size. Two servers of four that fall silent in the middle of an addition, and are then drained in their absence, would not. No run has shown this.

Scripts have since confirmed both, and [both are fixed](../bug-half-a-command-was-enough-to-vouch.md).
