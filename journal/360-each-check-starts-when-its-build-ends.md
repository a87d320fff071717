# Each check starts when its own build ends

**Status:** stands. It replaces the two phases of [entry 158](158-the-tests-take-about-ten-minutes.md). The code is `scripts/test` and `scripts/checks`.

## The problem

`scripts/test all` took 42 minutes on 32 cores. Every step with deadlines waited for every build and every planted bug, and then four ran at a time.
A build of all tests took 36 minutes of processor time, and a release build 35.

All figures here are from a busy virtual machine, which at times lost a quarter of its processor time to its host. Each was measured once.

## The profile

We built the simulator's suites from nothing in four ways, side by side and not incrementally. The figures are seconds of processor time.

| Optimisation | Codegen units | Build | `last-pages` | `stores` | Seed 1 of `leases` |
|---|---|---|---|---|---|
| 1 | 16 | 457 | 11.0 | 26.1 | 5.8 |
| 1 | 4 | 399 | 11.0 | 26.4 | 5.7 |
| s | 16 | 434 | 12.0 | 28.5 | 6.4 |
| **2** | **4** | 445 | 8.9 | 21.3 | 4.9 |

The checks use the last, as the profile `ci`. It runs a sixth faster than level 1, and the tests with deadlines keep the level that they were written for.
Daily work keeps level 1, with incremental builds.

We had guessed that copies of async functions in each codegen unit were most of the build. They are there, up to six of one function, but a quarter of the units saved only 13%.
Of the client's machine code, about two fifths belong to parcels and groups, and one fifth to the operator's commands.
We had also hoped for a hot spot in the simulator. Its profile is flat: about 15% is `malloc` and `free`, 3 to 23% `memmove`, and up to 6% wakers. We changed nothing there.

## What changed

| Change | Gain by itself |
|---|---|
| A job starts when its builds end. Running builds are moved off the cores that it gets | In a run of five steps on 17 cores, the tests with deadlines began at 155 s. They would have waited until 909 s. |
| Soft-RoCE and the stand-in share one build | It saves the stand-in's release build of the workspace. |
| One call of cargo builds the command and the C library | It saves a release build of the client. Not timed. |
| The package is not compressed in the checks | Packing took 317 s beside other builds. Not timed since. |
| Each test program, file of Dask's tests and scenario of Spark is a job | Not timed. |

## What failed

- At first a job's nice value followed the length of the chain behind it. But the simulator's many threads at 16 outweighed a build at 8,
  and the wheel's build ended after 977 s. Now a job for which another waits has 0, and the simulator has 19.
- A scene that never ended held up a whole run. Each job now has a time limit.

## What is left

`scripts/test` cannot yet meet ten minutes on eight cores. Its build takes 1,139 s of processor time, and the simulator over 2,300 s.
Its jobs with deadlines hold four cores for about 1,000 s in all. That adds up to about 16 minutes.
The unit tests use under a tenth of their cores, so more of them could run at once, at some risk of failures by chance. We have not tried that.
