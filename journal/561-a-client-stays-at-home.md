# 561. A client stays at home through jitter

**Status: stands.**

## The problem

A small job should use two servers. In [the large pool's second run](runs/large-pool.md), a client had used 2.2 to 2.5 when the load began, and 4 six seconds later, with no failure. On one machine it was 5.7.
Pages live for about half a minute, so each detour pinned a seat for the rest of the run. Clients made 41 round trips a second, which made the network slower still, and a lost rack harmed 53% of them.

The rules of [420](420-homes.md) had been tuned on loopback, where a round trip of 12 ms means a sick server. On shared virtual machines it means a busy moment.

## The changes

| Rule | Before | Now | The simulator, without that rule alone |
|---|---|---|---|
| A home is replaced as slow | after three slow round trips | once its round trip times the time it has been slow is 0.15 s²: 5 s at 30 ms, 1 s at 150 ms | 4 servers in place of 2 |
| A standby lends | when one lender is late | when all are, or workers go without | 3 |
| A stand-in lends | for a second after its last reason | only while that reason lasts, unless it has a reserve | 3 |
| A client that was cut off from everything | takes a seat wherever it gets an answer | counts a new session as a home at once | 8 to 32 seats of 32, in place of 4 to 10 |
| A board that five lenders have belied | is followed to every server | is waited for, for up to 0.45 s | 12.2 servers open in `homes/shortage` |

With the first three, the next run had 25 round trips a second and 34% harmed, and the one after had 21 and 26%. Those runs had other machines, other changes, and clients without privileges, so the gain is not these rules' alone.

## Wrong guesses

The second and third rules made one seed of `homes/shortage` fail. We first blamed hungry clients that were denied their standbys, and then clients that chase single batches. A fix for either changed nothing, to the microsecond.
The trace showed one client joining 20 servers in 5 ms. The pool had run dry just before the warden's next look, so the board called every server rich. That flaw was older, and our change had only moved the scene's start into that gap.

## What is open

[650](650-overload-costs-no-lease.md) has since changed this.

A hungry client that reaches no server dials all of them four times a second, so that it is served within a second of any one's return. With 32 servers and 320 such clients, that fills a machine of 8 cores.
Those machines need about 15 s after the cut to reach their rate again, and a few of their clients lost a new lease meanwhile in two runs.
