# Planted bugs run from the ordinary build, at a pinned seed

**Status:** stands. The code is `scripts/mutants` and `testing/sim/src/suites/scene.rs`.

## The problem

428 planted bugs were caught in 141 s of one core. The rest of that step went on a shared build of 712 s, on ten bugs with a build each,
on a second run of the suites without bugs, and on searches of whole suites for bugs whose seeds had gone stale.
Scenes were chained ranges of seeds, so inserting one renumbered the others.

## The decision

- A bug lies beside its code, and runs from the build of all tests, with no call of cargo. Bugs that are still edits of the source share one more build.
  Eight bugs still had a build each. Six of those came from a pattern that misread functions with braces or semicolons in their signatures. The other two were rewritten.
- The suites do not run again without bugs. Only the seed that caught a bug does. That soon mattered: three bugs were "caught" by seeds that failed anyway.
- `scene!` declares a scene with a name and seeds of its own. Renumbering the old scenes would have lost the replay of known failures,
  so they keep their numbers. The ranges of `groups`, `leases` and `turns` have names, so that a stale pin searches one range before its suite.

## What stale pins cost

After many changes to the protocol, about 140 of 468 bugs needed a search, before those ranges had names. The step then took 6,052 s of processor time, its extra build included.
So a change that shifts seeds should end with `scripts/mutants --remember`. We have not timed the step with fresh pins.

We did not split the scenes into crates, and did not measure what that would gain.
