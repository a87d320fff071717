# Keep scarce pages where they will be used

**Status:** adopted in `cc410d0`, and mostly superseded. A sweep still takes the oldest skipped batch first. The other rules went with the old cache
(decision [41](41-one-budget-for-the-reserves.md)).

## The problem

The storm passed on 32 cores and failed on two, with `late_return`: while the probe kept the pool dry,
a page was in no worker's hands for over 2 s.

    taskset -c 0,1 keelring bench workloads/storm.toml

**How we knew.** A throw-away build logged each move of one page id in 16. This is a typical late page:

| Second | Client | | Second | Client | |
|---|---|---|---|---|---|
| 27.03 | A | returns it | 28.28 | D | takes it |
| 27.28 | B | takes it | 28.40 | D | sheds it |
| 27.33 | B | sheds it | 28.56 | E | takes it |
| 27.42 | C | takes it | 29.09 | E | sheds it |
| 27.51 | C | pops it for a grab that fails | 29.23 | F | takes it |
| 28.12 | C | gives it | 29.28 | F | a worker has it |

It was never stuck. By the letter promise 4 held, since a page that is claimed counts as grabbed. But no user can tell
that, and it is waste: by our estimate a third of the pages taken went back unused, when pages and processors were both short.
So we fixed the system, and the test is unchanged.

## The options

We found four causes, and mended them one after another.

1. **A refused grab sent its pages back to the ring.** A grab of 256 that found 200 left its siblings nothing. They now
   go back to the reserve, as long as other grabs succeed. Without that condition, a caller that keeps asking for more
   than there is would keep the last pages from everybody.
2. **Clients shed pages that they would have used sooner than anybody else could.** At a low ring they kept 20 ms of
   demand, but a transaction took 80 ms. They now keep what they will use during a give and a take, up to a tick.
3. **The counters of a dry ring looked stocked**, because they include gives that are under way. So returns lingered in
   full. After a take that got nothing, they now linger for a tick at most.
4. **Skipped batches were rescued at random.** One lay in the ring for 1.9 s, on the list of every sweep. A sweeper now goes for
   the oldest first.

Six runs each, side by side on pairs of cores, with the logging on. The last three columns are for the 12 calm seconds of
the probes, and the pages that were logged.

| Code | `late_return` | Shed, thousands | Absent over 1.5 s | Longest, s |
|---|---|---|---|---|
| ea5d395 | 3 of 6 | 642 to 936 | 198 to 275 | 2.2 to 2.8 |
| with 1 | 1 of 6 | 473 to 931 | 6 to 373 | 1.6 to 4.5 |
| and 2 | none | 133 to 281 | 0 to 39 | 1.5 to 1.7 |
| **and 3 and 4** (cc410d0) | none | 62 to 107 | 0 to 80 | 1.2 to 2.0 |
| and two skipped batches a sweep, not four | none | 39 to 70 | 0 to 166 | 1.2 to 2.1 |
| or: a ring whose takes fail counts as low in every respect (ef861b0) | none | 93 to 149 | 0 to 58 | 1.4 to 2.2 |

## The choice

Four runs of ea5d395 without the logging had no `late_return` that day, so a pass alone says little; the other columns say more.
The last two rows gained nothing, and are not kept. Nor do 3 and 4 show in the tail; we keep them because each removes a wait
that we saw in a trace. We did not trace the 4.5 s.

At 0d700e8, with no logging, six more runs passed, and so did four at 5b96397. In three of those we read
`return_s_max`: 0.96 to 1.09 s.

**What is left.** Nothing bounds how often a page is passed on; it has only become unlikely. The checker convicts at about
2 s, if the probe was dry meanwhile, so the margin on two cores is thin. The longest absences now include up to 0.8 s in the
reserve of a client whose workers get no core.

## Wrong guesses

We had tried four variants of the sweep and of the crowd's rules, all on a guess that the page was stuck in the ring.
[None helped](24-a-named-test-for-each-fault.md#the-storm-on-two-cores).

## `guessed` was the benchmark

Three of these 22 runs, before the fix below, also reported `guessed`: a client went on working through a whole cut. Each
time it was a replacement that had been started at about the moment of the cut. A client cuts its own link, but only if it is
older than the cut. A nemesis that ran late recorded the cut against the newcomer all the same. Both now ask the same
function ([reviewed](runs/changed-tests.md)).
