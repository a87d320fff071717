# 800. A second reading of the tests and limits that came with pleas

This is a model's review of the changes from 94b4ce5a to 5f7fb01b. That model wrote none of them. It read the diff and the code, and built nothing, so its repairs had not been run when they were committed.

For each changed fault test it asked whether a decision demanded the change, and whether the test is as strict as before, with the same faults. It also searched for tests that had *not* changed, and had lost their meaning. That found the two worst cases.

## Tests that were repaired

| Test | What was wrong | The repair |
|---|---|---|
| `scripts/datafusion` | It stops the engine on a pool of `keelring up`, and demands its pages within 9 s. Under the default lease that must fail. | It formats with `--lease-s 4` before that step. The kill stays under the default. |
| `process_limits.rs` | Its watcher was a second client, so no lease could be lost, whatever the library did. | It demands a renewal within every 3 s at the limit. A warden in that process would share the limit, and change the count of threads. |
| `trains.py` | Its clients pleaded, so it passed even if every session ended. | The lab's new key `clients.pleads` drops their pleas. The control is again five pauses of 3.4 s. |
| `a_slow_link_of_its_own_costs_a_client_no_lease` | The same, for renewals over a slow link. | `pleads = false` |
| `idle-restart`, `fan-in`, `crashes` | They look for lost leases under overload or pauses of 2 s, and had moved to 30 s. | They name 4 s. |
| The history check's `expired_in_an_outage` | The excuse is right, but it needed no sign that a lease had been lost. | The reader must have had a `LeaseLost` since that silence began. |
| Its `silences` | A cut from servers alone still excused a lost lease, against the new promise. | It does not. |

## Changes that stand

| Change | Verdict |
|---|---|
| The lab's checker | It is stricter for slow links, paused clients and clients that are heard. `NoWardens` excuses only what the promises do, and no late return. |
| The outsider's judges | They are stricter, since a cut excuses nothing. No *running* client loses a lease there any more, which the lab's cuts still cover. |
| More wardens in workloads, and kills at `adopt.*` that strike wardens | These are needed. `storm` strikes three of five within a lease, so its early reclaims get a later deadline. Its calm still times the others. |
| `starved_node`, `kept_out` | They have the same faults and demands. Their clients plead, so they no longer test the rule for a node that is behind. |
| `lone_warden_beside_the_only_server_takes_all_pages` | It failed before, and now holds for a cut of 20 s under the default lease. With 4 s the old cut still costs the pages, which is the stated limit. |
| `rolled_back_log_passes_for_current` | It asks a running member in place of a new job. That held before too, so it is a guard, and shows no fix. |
| `clone_passes_for_a_reboot` | `Unreachable` is a wider symptom, which any outage would match. Its control rules that out. |
| `groups/most-servers-down` | A *first* seal with three of four servers down is now refused, as [713](713-the-log-is-believed-when-the-marks-prove-it.md) decided. The scene demands that, and adds a newcomer's seal. |
| `foundings/successor-beside-a-reservation` | It reaches the same state by restoring two maps, and has the same demand. |
| `removals`, and the simulator's stamp | The suite gains a demand, and still must reach `CaughtUp`. The stamp stands in for a leader only where a client used to write it. The refusal itself is checked by `removals` and `unvouched.rs`. |
| `a_read_that_needs_such_a_server_…` | It demands the bytes, and still demands the notice. It follows [741](741-a-read-takes-any-held-copy.md), which narrows promise 1. |
| `an_upgrade_that_can_read_no_index_…` | It is stricter. It demands a refusal that changes no byte, and then all that it demanded before. |
| `a_receipt_that_its_block_device_brings_back_is_doubted`, deleted | No region can lie on such a device, which `disks.rs` checks. |
| The case of Dask's repeated inputs, deleted | A new test shows the same repeats in plain Dask. |
| `groups/list-beside-anothers-doubt` | It no longer demands that a list is final, which nothing promises. Each list is still judged. |

`tidewell-faults` keeps the default lease, since it measures what users run. Its pauses of 2 s test a lease only with `--set pool.lease_s=4`.

## The simulator

[Its port](770-the-simulator-runs-whole-wardens.md) lists every change that the diff shows, and needed no repair. Trains, narrow links and the second run of each play drop their pleas, so they still test renewals. The deleted scenes and planted bugs belong to deleted rules.
The checker is stricter about clients that most wardens could hear. Four things are looser.

| What | Verdict |
|---|---|
| `groups/far-member-in-restarts`, `groups/far-member-in-pauses`, and two scripts in which a client never gets through to its node | The client now reaches the wardens. Without that it can lose its lease to a node that keeps restarting, which the promises used to rule out. They now say so. |
| A false FIN | The checker never forgets one, so it allows that client 4 s for the rest of a storm. Only `pleas/false-fin` checks that a later renewal or plea cancels it. |
| A confirmed return | A page counts as given from the WRITE of its batch, a moment before the commit. That is so only for a page whose take is still open. |
| Counts of dials and round trips | In a scene that had a warden before, the same limit now leaves that warden's share to the clients. |

## What nobody can tell apart

| The claim | Verdict |
|---|---|
| A long cut and a dead machine | True if the wardens see nothing of the client. But they also fence a client that reaches a minority of them, or that they see renewing on other servers. That is evidence, and it is unused: such a renewal does not say which seats the client still wants. The promises now say so. |
| A rolled-back log and a power cut | True for a new job. A running member knows a group that the log lacks, and gets an error. If it also presented the latest revision that it has seen, the wardens could flag later joins too. A join that comes first would still find the group empty. |
| A paused client and one that has exited | **No longer true.** A paused client's kernel keeps its connections to the wardens open, and an exit closes them. `key status` could ask for those. What cannot be told apart is a cut-off client, or one that has slept through the wardens' restart, and a dead machine. |
| An unreported restore and a pause | True for the node and for a new client. A running warden sees lease words go back, and only restarts its count. It could mark the server as a holder does, which would shorten the danger to one scan. Closing it would make each new client wait for a warden. |

## A third reading

Another run of a model read the repairs above, and the seven changes that [770](770-the-simulator-runs-whole-wardens.md) made for seeds that had failed. It wrote none of them, and did not replay those seeds on the old tests.

| Change | Was the test wrong? | Is the new one as strict? |
|---|---|---|
| A page that one commit took and gave | Yes. Nothing can recall a commit that is on its way. | Yes, but for the moment between the WRITE and the commit. A claim that is posted after the call began is still a violation. |
| A dead client's late call | Yes. A kernel repeats what a killed process had sent. | **Not quite.** Any dead client's late call moves the deadline of every group that has a dead member, and not only of its own. Silent servers were already counted that way. |
| `restores`, seed 412 | Yes. It named a server that need not be a home. | It is stricter, since it asks every other home, and at least two. |
| `groups/close-long-after` | Yes. It relied on an end that it had not checked. | It is stricter, since it demands that end. |
| `homes/failures-in-a-row` | Yes, in that its premise held only by luck. | It has the same limit and the same number of faults. But it now avoids the loss of the home whose board is read. That took 200 ms, where 1 s is promised, and this scene does not guard it. |
| `room/seal-as-a-server-is-emptied` | Yes. The script waited for ever, and the product did not. | Yes. It loses no demand. |
| `storms/no-ledger-space` | Yes. The promises let returns wait while there is no ledger space. | **Not quite.** It leaves the fault out for a second, where it could have added the fault's time to the deadline. A fault that begins during the outage still outlasts that, so resumes without space are still met. |

All seven repairs of the first table stand. Each is as strict as the test was before pleas, and those of `process_limits.rs` and of the history check are stricter.
That check's `silences` still excuses a cut from just one warden. The promises do not, if the client reaches most of the others.
