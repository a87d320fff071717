# A planted bug that never ended

**Status:** fixed, in `testing/sim/src/base/executor.rs` and `scripts/mutants`.

Continuous integration ran for 90 minutes and was stopped. Its output ended after seven minutes, with no failure.

The planted bug `no-pause-after-confirming` lets the planner ask for pages during the pause after a confirmed return. A later fix had made the driver refuse such takes too.
With the bug planted, the planner asked and the driver refused, in a loop that never waited. The simulator's clock stands still during a poll, so the pause never ended. The simulator looked for spinning tasks only *between* polls.

We had rerun only the planted bugs that had failed before, and not the whole script. That was the real mistake.

The simulator now fails a task that reads the clock 20 million times in one poll. `scripts/mutants` gives each bug a time limit, and reaching that limit is a failure. The planted bug now disables both guards.
