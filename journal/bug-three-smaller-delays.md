# Three smaller delays: a second turn, idle slots, and an unpicked searcher

**Who found them.** An independent test of [narrow links](bug-narrow-link-to-several-servers.md#returns-wait-for-a-turn) found the first, and [a campaign of seeds](690-a-million-seeds.md) the others. That campaign blamed its scripts.

| How it showed | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| At 250 kbit/s, a return took over a second beside a paused server. | A visit that had given up on the silent session's turn waited for it again before its commit. | It waits once. | None in 600 runs on narrow links. | `leases/return-beside-a-paused-server` |
| A full pool refused a store up to 0.45 s late, in 5 of 1,500 runs. | An idle client had claimed slots ahead, and saw only at its next renewal that takers had reached them. | With such slots in a ring of at most 32 batches, it renews at every tick. | Up to six more renewals after a series of gives, in such a ring. | `last-pages` |
| Without a warden, a dead sealer's pages stayed for over 9 s, in 3 of 60 runs. | The only near client learnt that it was the searcher only when chance picked it. | Each client first reads the seats that it watches, and goes on if it is nearer than most of those. | Two short READs in each session on a server with groups. | `groups/far-searchers-in-a-crowd` |

Each has a planted bug in `testing/planted/delays.toml`.

## What is still open

In 14 of 200 runs at 250 kbit/s, one return still takes a little over a second. The silent session then has a scan on its way too, and the wait allows for those bytes. The test is `return_waits_for_a_paused_servers_turn`.
We once worked the end of that wait out anew every 50 ms, which shortens it. Sessions then broke in 64 of 300 runs of `leases/one-narrow-queue`.

## Scripts that were wrong

| Scene | What it got wrong | What it does now |
|---|---|---|
| `homes/troubled-warden` | It blamed the cut for two sessions that were left from before there was a board. | It waits until the asker has only its homes. |
| `homes/hidden-pages` | Its set-up demanded pages whose return was under a millisecond old. | It confirms that return first. |
| The scenes of errands | They could begin an errand in the very microseconds of the driver's tick. | They then begin 2 ms later. |
