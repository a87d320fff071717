# A second reading of the fault tests that changed with format 12

The reader wrote none of these changes. The verdicts come from one brief reading of the differences. Only the scenes under "Made strict again" were run.

## Made strict again

- `stray-without-an-index`, `stray-of-a-forgotten-group` and `drained-stray-without-an-index` no longer read the parcel whose free is tried. They read it again.
- `groups/rejoin-unseen` allowed 1 s more for a format beside a frozen server. The old limit was right, and the scene passes with it, so it is back.

## Still weaker

- The planted bugs `hold-ends-before-the-sources-go` and `list-trusts-its-own-shelves` are gone, although their rules stay. No test is known to guard those.
- `doubtful-group-seals`, `adoption-confirms-no-stop` and `unconfirmed-region-passes-for-blank` are gone too. Their tests stay, but these mistakes are no longer shown to fail them. The last two have been planted again since. The first has no rule of its own now. We turned off the waits of a join and of a share for the rebuilding, and a scene still confirmed no seal, probably because the provisional map stops it first. `forgetful-wardens-skip-a-server` and `join-beside-a-forgotten-group` cover those rules.
- `moves/returning-server`, `moves/leader-fails-in-a-repair` and `groups/open-stray-without-an-index` rightly wait with their free until the server is back. So their readers hardly meet a stray any more. `groups/free-needs-the-stray` and `pairs/stray-copy` cover part of that.
- `death_between_brief_lives` now evicts its holder. That follows from an accepted cost, and `endless_troubles` still has a death without an eviction.
- `ask_for_a_reserved_number` makes its group before two servers of three fall silent. It no longer has a group that begins in that state.
- A deleted pod now gets SIGTERM first, as in Kubernetes. No deletion kills a node outright any more.

## The old test demanded what is now a bug, and the new one is as strict

| Test | Why |
|---|---|
| `moves/silent-servers`, `two_copies_survive` | A free was confirmed beside a silent copy. It must now succeed after the return or the removal. |
| `pairs/stray-copy` | It builds the state that format 11 left, and keeps its demands. |
| `lose_the_majority_after_the_read` | A limit was confirmed without a trace. Both outcomes are now prescribed. |
| `groups/name-goes-back` | A forgotten name got a second group. `groups/forgotten-name` has the old schedule. |
| `groups/expiry-beside-a-silent-server` | A crashed member may be beside the silent server. `groups/expiry-after-a-silence` has the crash. |
| `lone_warden_in_a_crash_loop`, `endless_troubles`, `evidence.rs` | Time counted against clients that were kept out. Pages are now due 5.5 s after the trouble. |
| `arrivals-stop-time`, `stray-outlives-its-index`, `unsurveyed-strays-count` | These planted bugs went with their rules. |
| `--force` in Spark's `replace` and the systemd check | A plain format must not found a pool again. Spark uses it only for a lone server. |

## As strict or stricter

- The `FROZEN` seeds are additions. `old-disks-and-no-share` and `leader-outlives-a-cold-start` now include their former known issues.
- `Route` keeps a handle for each grab. No checker changed.
- `test_waits.py` drops an exception, and still interrupts a seal that has begun. That is now a writer's seal, and no longer `Group.seal`.
- `a_receipt_that_a_hard_link_brings_back_is_doubted` brings back the token too.
- `a_close_whose_last_reply_is_lost` has moved, with the same assertions.
- Dask's resubmitted shuffle checks rows and writes, instead of the scheduler's insides.
- The tests of upgrades and impostors, the lab's final count and the runners of known issues demand as much or more.

## The load behind the recorded histories

`--stopped` is the statement that a forced removal now needs. A node that exits within 2 s on an old region gets a blank one, and one that serves it is still judged.
The load does not check why the node has exited, so a crash would pass for a refusal.

## [A restore that nobody reports](../bug-restore-that-nobody-reports.md)

The two runs do look alike, given that a lone server must serve. So the first wrong answer cannot be prevented.
That does not cover wrong answers after a leader has seen the server again. The counter that the entry describes is a fix left to try, so that part is open, and not impossible.
