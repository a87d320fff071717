# A review of the rules for a group's identity

An independent reviewer attacked [these fixes](../bug-group-identity.md), by reading them and with the simulator. No real processes were used.

## The fixes

| Fix | What was tried | Verdict |
|---|---|---|
| A join fixes the identity, a missing entry is a loss, and a new group needs a majority. | Thousands of random runs on two to five servers, with outages, cut links, wipes, replacements and pauses. A quarter of the joins and lists were dropped within 0.4 s. Each list without an error was compared with all that had been sealed. | It held. |
| The same, when a pool grows. | A job restarts on two new servers, which are a majority that the old group never reached. | It held, and `outgrow_a_group` now tests it. |
| A removal notes a loss. | The leaving server alone knows of another entry, or has a namesake's tombstone. | [Broken twice, and fixed](../bug-removal-took-the-only-witness.md). |
| The same, in ordinary use. | A server stays drained for ten keep times. | It held, and `drain_for_long` now tests it. |
| Many groups are renewed after an outage. | The entries were added by another member. | [Broken, and fixed](../bug-unnamed-entries-expired.md). |
| The same, with paced READs. | Hundreds of lookups on a narrow link, while a mark needs its date. | [Broken, and fixed](../bug-renewal-behind-paced-lookups.md). |
| A watcher looks before it ends an entry. | The marked entry replaces a lost one. | [Broken, and fixed](../bug-mark-on-an-unnamed-entry.md). |
| Closes, repairs, the age of a mark, reads from a replaced server, and evicted clients. | Reading only. | Nothing was found. |

## The tests that those fixes changed

| Test | Verdict |
|---|---|
| `close_late`, `start_in_a_partition`, `start_beside_a_stranded_member` and `extend_a_longer_group` | The old scripts made a group on a minority, which is now refused. The new ones demand the same of the parcels. But no script merged two groups any more, although a pool that grows still needs that. `outgrow_a_group` restores that, and the planted bug `twins-stay-apart` is back. |
| `leave_a_remnant` | After an expiry it now demands `PartlyLost`, where it demanded a whole, new group. That follows from the rule that a missing entry is a loss, and is a cost of that rule. |
| `miss_a_server` and `end_by_name` | They are stricter. |
| `leave_a_mark_unwatched` | With a watcher in time it is stricter, by 10 s on the missed server. The late watcher now comes 3 s later, and the demand is the same. |
| `pause_a_joiner_that_misses_a_server` and `pass_time_to_and_fro` | The old scripts lengthened a keep time beside a silent server, which is now refused. The new ones reach the marks by joining again. |
| The checker | `GroupEnded` and a missing parcel have fewer excuses. `PartlyLost` has one more, which the new rule requires. |
| The planted bugs that were removed | Their code is gone, except that of `twins-stay-apart`. |
| The planted bugs that now have two edits | Each guard has a second one behind it, so the single guards are no longer tested apart. |

## What is left

A run that misses one server while it makes its group gets `PartlyLost` if an earlier run's parcels expired there, even days before. A restart of one node for a second is enough. [The guide](../../docs/parcels.md#how-it-works) says so, and no data is lost.

Of 10,000 random runs, two were flagged, and neither lost a parcel. In one, both servers of a pool were replaced within two seconds, before a member of an empty group had reached either new one. That member got `GroupEnded`. In the other, a list was empty 16 s after the last member had left a group with a keep time of 4 s.
