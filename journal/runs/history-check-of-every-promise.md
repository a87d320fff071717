# Every promise, and the record that judges it

The list and the runs were made by somebody who wrote none of the product. The list comes from the requirements and [the promises](../../docs/promises.md). [An older list](promise-list.md) also has the smaller promises of the guides, as of 5e5ad6e.

## The promises

A name in the middle column is a rule of [the history check](../../testing/history/README.md), which records what real clients send and get back. A star marks a rule of its exhausted pool.
The last column names other checks, chiefly where the history check has no rule. "Lab" is [the benchmark and its fault tests](../../testing/lab/README.md#how-each-violation-is-checked), and "outsider" is `scripts/outsider`. Both judge records too.

| Promise | The history check's rule | Others, and what is not judged |
|---|---|---|
| **1.** No page has two live holders. | `double_hold` | Lab, outsider. |
| No page is held by two threads. | `double_hold` | Lab, with many more threads. |
| A holder reads what it last wrote. | `wrong_bytes` | Lab. `late_writer` stages a frozen client's late write. |
| Unwritten bytes read as zeros. | `wrong_bytes` | The simulator's `zeros`. |
| A client is told of a lost lease before another call on that server succeeds. | Only by its harm: `double_hold`, `wrong_bytes`, `evicted_goes_on` | Lab's `double_hold` judges the call itself. |
| **2.** No page is lost. | `lost`*, `lost_pages`, `audit` | Lab, outsider. Only `lost` needs none of the pool's own books. |
| A killed process's pages are back in 9 s. | `late_pages`*, `late_reclaim` | Lab. |
| A dead machine's pages are back in 35 s. | `late_pages`* | Lab. |
| That holds if the recovering warden dies. | None, since a warden's fault excuses lateness. | Lab's `reclaimer_dies`. |
| That holds up to the measured volume. | None | **No record.** `scripts/reclaim-bench` times it. |
| Being idle or busy, a pause or cut of 20 s, or a server's outage costs no lease. | `lease_lost`, `stream_lost` | Lab's `evicted`. |
| A client that most wardens hear keeps its lease. | `lease_lost` | The simulator's `pleas`. |
| A client may choose a longer lease. | `lease_lost`, for 12 s in a pool of 4 s | |
| **3.** A grab ends by its deadline and 100 ms. | `hung`*, `deadline` | Lab. |
| A refusal is an explicit `Empty` or `Busy`. | `odd_error` | |
| A grab gives no wrong page, even from a nearly empty ring. | `wrong_page`*, `double_hold` | Lab's `nearly_empty`. |
| `Empty` is true, for every reachable server. | `false_empty`*, on up to 36 servers; `false_full` | Lab. |
| **4.** A returned page can be grabbed within 1 s. | `late_return`*, which allows 2 s beside other askers | Lab, outsider. Distant clients have [known issues](../../README.md#known-issues). |
| A client that stops in mid-claim stalls nobody. | `late_return`*, if a fault happens to strike there | Lab's `stalled_claimer` aims at it. |
| A confirmed return holds whatever becomes of the returner. | None, since the returner's death excuses lateness. | The outsider's trial `reuse`. |
| For 1 s after it, the returner takes nothing from the ring. | None | The same trial, by its effect. |
| Nobody starves for 5 s, or for 1 s beside one rival. | `starved`*, with seven clients | Lab, with larger fleets. |
| **5.** From 1 s into an outage, the server's pages are not given, read or written. | `guessed` | Lab. |
| The other servers keep serving. | `not_serving`, `needless_busy`, `late_return`* | |
| Afterwards pages, contents and the ring are intact. | `wrong_bytes`, `lease_lost`, `lost`* | Lab's `server_restarts`. |
| Returns are then delivered, and free pages can be grabbed within 1 s. | `late_return`*, which allows a second more | Lab. |
| A server with old or no memory gives no page and no bytes. | `double_hold`, `wrong_bytes`, with old and deleted regions | `scripts/restore-test` restores a machine with its RAM. |
| **6.** A parcel can be read until it is freed or its group ends, even if its writer is dead. | `parcel_gone`, `group_ended`, `false_partly_lost` | Outsider. |
| A read gives the sealed bytes or an error. | `wrong_bytes` | The simulator's `flips` damages them. |
| A group lasts for its keep time. | `early_group`*, `group_ended` | Only `group_ended` has groups of several members. |
| Its pages are back 5 s later. | `late_group`* | The simulator's `groups`. |
| An unfinished seal or free is undone 5 s after its client's expiry. | `parts_left`, with no exact time | **No record has the time.** The simulator judges it. |
| A list is complete, and has no other job's parcels. | `list_incomplete`, `surviving_incomplete`, `list_wrong`, `list_has_ghost` | |
| **7.** Two copies outlive a server or a rack, and can be read meanwhile. | `parcel_gone`, `stream_lost`, `pair_unreadable` | Outsider. |
| The second copy is back within 60 s. | `late_repair`, 70 s after the last fault | The outsider's `late_repair`. **No record has the measured volume.** |
| A freed parcel never comes back. | `risen_after_free`, `risen_after_close`, `risen_after_gone` | |
| A drain loses no parcel. | `parcel_gone` | Outsider. |
| **Wardens.** Without their majority, calls on groups give `Busy`, and parcels can be read. | `odd_error`, `pair_unreadable` | |
| Grabs, returns and transfers need no warden. | `not_serving`, `late_return`* | |
| Keep times stand still without them. | None | **No record.** The simulator's `groups`. |
| A warden with an old or empty disk catches up before it votes or answers. | Only by its harm, under all of the rules of 6 and 7 | The simulator's `histories`. |
| **Limits** are obeyed within 1.5 s, and a team passes its own by under a tenth. | `over_limit`*, `over_team_limit`*, `false_limit`* | **No record** has a group's limit, or a team's parcels. |
| **Upgrades.** Two releases run together, and no transfer fails. | `restart_fails_a_call`*, `upgrade`, and all other rules | `testing/rolling`. The next release is made up. |
| **The servers' CPUs** run no allocator logic. | None | No record can show it. The test `layers` checks what the node is built from. |
| **Speed:** 25 M pages a second, and 12 us. | None | The benchmark. |
| All of this holds on RDMA, and in a pool of any size. | None. It uses TCP, and at most 36 servers. | `scripts/soft-roce`, and the lab on many machines. **No record is from a real NIC.** |

## What the runs found

No run lost a page or a parcel, gave a page two holders, or read a wrong byte. These runs broke a rule, or showed something that is open.

- **In a pool of 36 servers, returned pages can take over 3 s.** In `scarce-large`, 14 pages of one server took 3.9 s (1aeefb73, seed 7370), and 8 pages took 2.9 to 3.7 s (c736851c, seed 7408). Both times `status` showed just that many pages in that server's ring meanwhile, and a drain got `Busy` on grabs of 100 ms. No fault was struck, but the cores were busy. Beside faults, 7 pages took 3.1 s (c736851c, seed 7432), and we did not read that record further. Two more runs of 1aeefb73 were clean. We do not know the cause. In the first case the drain was getting a trickle from other servers.
  The earlier commit 9c569e3f broke the rule in one of three runs, but there the ring was empty, and [a slow caller had probably claimed the pages](../1260-judging-time-from-a-record.md#where-the-judge-can-still-be-wrong). In the three seeds that both ran, 19 of 1.4 million returned pages took over 3 s with 9c569e3f, and 41 of 1.5 million with 1aeefb73. That is too few to say whether it has become worse.
- **A team can be refused for 2 s after the wardens come back.** Five writers filled a team's limit of 20,000 pages with hasty puts. All wardens were killed, the team freed its parcels, and the wardens came back after 14 s. For the next 2 s, 810 puts got `OverLimit`, though the team had under half of its limit. In another run that lasted for 0.5 s. The team reached 1.04 times its limit with a leader, and 1.51 and 1.57 times without one, for which the guide gives about 1.5. [The script](history/team.py) ran on 1aeefb73.
- **One read of a stream took 2.9 s with a timeout of 2 s** (`storm`, c736851c, seed 7411), which broke `deadline`. Python's timeout limits each wait, and a read may need two chunks. Six nodes came back 0.2 s into this read, and a cut began 1 s into it, so it probably waited twice. The record has no offsets to prove that. The rule is unchanged, and we did not run that seed again.
- **A parcel was read after another client had found it gone** (`splits`, c736851c, seed 7423), which broke `risen_after_gone`. Its group had been closed while one server was cut off, and the reader was cut off together with that server. It got the sealed bytes, and after the cut every read that was answered gave `Gone`. The check excuses such a read after a close that succeeded, but this close gave `Unreachable`. The rule is unchanged.
- **One put failed as a rack was wiped** (`x-pairwipes`, c736851c, seed 7430), which broke `not_serving`. That rule excuses a put in a fault's first second. This fault first copies a region and sleeps for a second, so the nodes were probably killed just as the put began. The record lacks the time of the kill. The rule is unchanged.

Four more runs were broken by the check itself. [Its entry](../1260-judging-time-from-a-record.md) has the rules that were wrong, and the late repair of `calm`. In `scarce-storm` with seed 7332, a paused node died of a hang-up, because the shell that had started the check ended.

## The runs

Up to four runs shared four cores, while builds and tests ran on the machine's other cores. Every verdict on time is therefore from a busy machine. The programs were release builds, after 9c569e3f without link-time optimisation. The made-up next release is a debug build.

### The final code, c736851c

These 32 runs made 1,870,703 calls under 1,018 faults, beside the full tests. Repeat one with `testing/history/run --seed SEED --seconds SECONDS FLAGS SCENARIO`. A name with an `x` needs [a patch](history/further-scenarios.patch).

| Scenario | Seed | Seconds | Flags | Calls | Faults | Broken |
|---|---|---|---|---|---|---|
| `scarce-clients` | 7401 | 120 |  | 45,917 | 17 | None |
| `scarce-limits` | 7402 | 120 | `--no-tls` | 48,914 | 10 | None |
| `scarce-servers` | 7403 | 120 |  | 25,185 | 18 | None |
| `scarce-storm` | 7404 | 120 |  | 41,633 | 92 | None |
| `scarce` | 7405 | 90 | `--no-tls` | 18,344 | 4 | None |
| `scarce-wide` | 7406 | 120 |  | 32,367 | 19 | None |
| `upgrade` | 7407 | 20 |  | 31,822 | 18 | None |
| `scarce-large` | 7408 | 100 | `--no-tls` | 49,652 | 4 | `late_return` |
| `wipes` | 7410 | 60 |  | 62,659 | 33 | None |
| `storm` | 7411 | 60 | `--no-tls` | 79,742 | 60 | `deadline` |
| `patience` | 7412 | 70 |  | 86,687 | 49 | None |
| `faults` | 7413 | 50 | `--no-tls` | 65,570 | 48 | None |
| `amnesia` | 7414 | 60 |  | 72,075 | 29 | None |
| `operator` | 7415 | 50 | `--no-tls` | 61,032 | 46 | None |
| `ciphers` | 7416 | 50 |  | 66,511 | 44 | None |
| `losses` | 7417 | 50 | `--no-tls` | 54,764 | 33 | None |
| `mixed` | 7418 | 20 |  | 46,141 | 26 | None |
| `racks` | 7419 | 50 |  | 79,163 | 37 | None |
| `full` | 7420 | 50 | `--no-tls` | 55,876 | 34 | None |
| `calm` | 7421 | 20 | `--forge` | 51,412 | 4 | None |
| `silence` | 7422 | 50 | `--default-lease` | 69,704 | 25 | None |
| `splits` | 7423 | 50 | `--no-tls` | 57,283 | 23 | `risen_after_gone` |
| `lone` | 7424 | 50 |  | 53,069 | 37 | None |
| `large` | 7425 | 50 | `--no-tls` | 66,056 | 33 | None |
| `churn` | 7426 | 40 |  | 105,865 | 62 | None |
| `reboots` | 7427 | 40 | `--no-tls` | 64,420 | 5 | None |
| `drains` | 7428 | 40 |  | 80,739 | 12 | None |
| `flaps` | 7429 | 40 | `--no-tls` | 61,578 | 100 | None |
| `x-pairwipes` | 7430 | 50 |  | 93,939 | 8 | `not_serving` |
| `x-wide` | 7431 | 50 |  | 42,756 | 29 | None |
| `scarce-x36kills` | 7432 | 90 | `--no-tls` | 35,195 | 29 | `late_return` |
| `x-teamfaults` | 7433 | 50 |  | 64,633 | 30 | None |

The rules for time judged this many events in all. An excused one would have been late or wrong, but for a fault, a stall, a reserve or the lack of an asker.

| Rule | Judged | Excused |
|---|---|---|
| `late_return` | 212,036 | 13,259 |
| `false_empty` | 9,551 | 0 |
| `starved` | 795 | 0 |
| `late_pages` | 20,999 | 0 |
| `early_group` | 216 | 0 |
| `late_group` | 216 | 6 |
| `over_limit` | 7,985 | 0 |
| `over_team_limit` | 2,877 | 0 |
| `false_limit` | 3,712 | 395 |
| `hung` | 231,663 | 6 |
| `restart_fails_a_call` | 145 | 0 |

### Earlier commits

Each entry is a scenario and its seed. `scarce-x36` is now `scarce-large`. The Python clients beside 9c569e3f were an earlier build, whose exact commit we did not check.

| Commit | Calls | Runs |
|---|---|---|
| 9c569e3f | 1,166,599 | `calm` 1, `faults` 1, `patience` 7310, `mixed` 7311, `ciphers` 7312, `wipes` 7313, `storm` 7314, `amnesia` 7315, `scarce-storm` 7320, `scarce-wide` 7321, `scarce-clients` 7322, `scarce-limits` 7323, `scarce-servers` 7324, `scarce-storm` 7325, `upgrade` 7326, `scarce-wide` 7327 (broken), `scarce-x36` 7370 (broken), `scarce-x36` 7375, `scarce-x36` 7376 |
| c95d79fe | 858,014 | `scarce-limits` 7330, `scarce-wide` 7331, `scarce-storm` 7332 (broken), `scarce-clients` 7333, `losses` 7340, `racks` 7341, `operator` 7342, `silence` 7343, `full` 7344, `splits` 7345, `lone` 7346, `upgrade` 7350, `scarce-storm` 7351 |
| 1aeefb73 | 423,699 | `x-team` 7360, `x-teamfaults` 7361, `x-pairs` 7362, `x-joins` 7363, `scarce-x36` 7370 (broken), `scarce-xlossy` 7371, `scarce-x36` 7375, `scarce-x36` 7376 |

That leaves out the runs with planted bugs, five clean runs while the check was being written, and the repeats of the job `history`.
