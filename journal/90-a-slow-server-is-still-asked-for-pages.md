# A refill stays owed until a server can be asked

**Status:** superseded by [decision 175](175-one-window.md). It was adopted, in `crates/protocol/src/client/policy/planner/takes.rs`. It helps in the model, but [on real machines](97-640-machines.md) the worst second still missed 6.2%. The model has delay and no loss.

## The problem

In the rehearsal for the run on 640 machines, one server got 100 to 150 ms of delay and lost 5% of its packets. The fleet was fine for 11 s, and then missed 2 to 6% of its grabs in every second.

With 82% held, the pool cannot do without a quarter of its pages. Clients gave the slow server its pages back, but seldom took any, so the free pages collected there and the other rings ran dry.
A client decides at each tick whom to ask. A slow server is in the middle of a transaction at nearly every tick, so it is [suspect](44-a-late-server-is-suspect.md) just then, and gets no quota.
When the server has answered, the tick is over.

## Options

The model's case `slow` holds 85% of the pool, and adds a delay to one server. The table gives the percentage of grabs that are refused.

| | 150 ms | 250 ms | 320 ms | Commit |
|---|---|---|---|---|
| As it was | 0.077 | 0.20 | 3.6 | ddb6f1d, `X=,0` |
| Reuse returns when the reserves are nearly empty | 0.14 | 13.8 | 25.7 | 6f4492e |
| **What no server could be asked for stays owed** | 0.037 | 0.049 | 0.35 | ddb6f1d |

The next review after the slow server's reply then asks that server for the rest of the refill. The rule has no number. `a_slow_server_is_asked_for_the_pages_that_collect_there` fails without it.

## Wrong guesses

We expected reuse to cover the fast servers' part of the demand, and so to hide the problem. Reuse made it much worse.
