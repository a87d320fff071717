# The documents' examples are run, and their charts are drawn from logs

**Status:** adopted, in `testing/guide` and `scripts/charts`.

## The problem

At f122ccd the README and `docs/` had 40,300 words, and a glossary of 93 terms. A program that a reader wrote from those pages did not compile, because the Rust
examples were fragments that no test built. Measured figures were spread over eight pages, and most did not name their commit. We found two that had no log at all: a p99 of 3.1 to 3.5 us on 32 machines, and the times of Dask on several machines.

## How to test the Rust examples

These options were compared on paper. Only the last was built.

| Option | Verdict |
|---|---|
| Doctests, through `include_str!` | Each example needs hidden lines that start a pool, and rendered Markdown shows those lines. Clippy does not build doctests either. |
| A program in `examples/`, and a test that the guide quotes it | Every example would exist twice. |
| **A build script copies the guide's examples into a test** | The examples are plain functions, and every lint run compiles them. An example that no test calls is dead code, which is an error. |

The README's example is compiled but not run by that test. Its grab has the default deadline of 5 ms, which a busy machine can miss.

## The charts

`keelring-lab plot` could already draw all three charts, so we did not add a plotting library. No earlier run had kept its JSON report, so no earlier chart could be redrawn.
`scripts/charts` now keeps each chart's reports and commands in [`runs/charts`](runs/charts), and writes their commit and machine into the chart's title.

## What was cut

We removed repetitions, measurements, and details that only somebody who changes the code needs. `git show f122ccd:docs/protocol.md` has the longer account of the protocol.
The glossary keeps only the 27 terms that several pages use. The tables of flags, keys and errors remain.

The p99 without a log is gone. The times of Dask moved to [decision 88](88-the-dask-driver-keeps-the-references.md#on-several-machines).

## The second cut

By 24c1a698 the README and `docs/` were back at 39,400 words. Each new mechanism had brought a page that repeated its module's own account, and the copies had drifted apart.
One page still said that a warden only reclaims, and another that C has no streams. We had guessed that one cut would last, but nothing said where a detail belongs.

| Kind of text | Where it now belongs |
|---|---|
| What a user does, sees, or may rely on | `docs/` |
| The argument for safety | `docs/protocol.md` |
| A mechanism's steps and thresholds | The top of its module, to which the manual links |
| The keys of workloads and reports | `testing/lab/README.md` |
| A remedy that an error's message names | Only that message |

That left about 23,000 words. The page of promises kept its limits, since the checkers are written from it. `git show 24c1a698:docs/protocol.md` has the bits of each word, and a race traced verb by verb.
