# Every rule of the policy has a test that fails without it

**Status:** stands, with six rules that the model shows no use for.

## The problem

Eleven rules of the old policy could be switched off with no test failing. The new policy arrived with the old one's tests.
Two of those failed, and `scripts/tuning.toml` named numbers that were gone.

## Options

1. **A figure of the model for each rule.** A model takes seconds, and most single conditions move no figure beyond its noise.
   In a small dry ring, another seed alone moves the misses by two points.
2. **The simulator's random suites.** Of thirteen rules that were switched off, the suites caught five. Some runs were cut short on a busy machine,
   so the whole suites may catch more. Random faults seldom bring about a long turn on the wait list.
3. **Small tests of the planner.** The planner only does arithmetic, so a test can set up one situation and read the work that results.
   Such a test shows that a rule acts. It does not show that the rule pays.

We use each option where it fits.

- `scripts/rules.toml` switches off over 230 conditions of `policy/`, and the planner's tests fail without each. Those tests take 0.1 s.
  Four conditions survived the first version of the tests. The whole list was run on a copy of the folder that was compiled alone, and three entries through `scripts/mutants --rules`.
- Twelve rules on which a promise rests are planted bugs. Six of those needed the new suite `turns`.
  A warden's report of its absence survived `leases` with one warden, and is caught with sixteen.
- Each of the 23 numbers has a figure of the model, a suite, or a test of the planner.

## A wrong guess

`EXTRA_TRIES` seemed to have stopped paying, since the sweeps that find a batch rose from 11 to 193 a second.
But waiters now sweep at every poll, so that figure measures something else. Without the tries a dry ring moves 15.3 MB a second in place of 13.3.

`DEEP_LANE` and `CLIENTS_PER_DRY_BATCH` seemed useless too, at round trips of 2 ms. At 10 ms the bytes rise from 16.2 MB a second to 26.8 and 22.7 without them.

## Which rules pay

We also ran nine small cases of the model without each of 25 rules that mostly concern speed: [the figures](runs/tuning/rules.txt). Each ran with one seed and 40 to 80 clients.

| Without the rule that | What changes |
|---|---|
| a slow server is filled as a flow of its own | 99% of returns are reused beside a lossy server, and not 18% |
| a server that is visited anyway comes first | 52% more round trips at the peak |
| a small surplus stays | 35% more round trips in bursts |
| reuse only bridges | 0.07% of large grabs miss, and not none |
| a slow server's returns fill its part of the window | **better** beside a lossy server (4% reused, not 18%), worse beside a slow one (69%, not 53%) |
| a large grab raises the level for reuse | **better** for large grabs (8% reused, not 13%), with no more misses |
| a waiter sweeps at every poll | 17% fewer round trips at a dry ring, but `crowds` finds a late return |
| a window is filled at the tick | 5.5% of the pages are trimmed in `stages`, and not 1.2% (a further run, with 160 clients) |

No figure moved without these six: a whole batch given at the tick, a large outbox given at once, reuse rounded up to a batch,
no equal share unless there is a batch for everybody, a slow server as a waiting grab's last resort, and a finder taking its find.
These cases are small, so the rules stay until larger runs have judged them.
