# Measure the policy in virtual time

**Status:** adopted in `b3028c2`, in `testing/sim/src/model`. It replaced the simulator's stopwatch for cold grabs,
whose flag `--cold-grabs` now runs the same model.

## The problem

The old refill policy had about 96 numbers, and twelve of its rules could be switched off without failing a test.
The only way to judge a rule was a benchmark of 30,000 threads. That benchmark needs a quiet machine, takes
minutes, and varies from run to run by more than most rules are worth.

## The options

These options were compared on paper.

| Option | For | Against |
|---|---|---|
| Real benchmarks only | They show processors, schedulers and caches. | They cannot be tests, because they do not repeat. |
| A separate model of queues and rates. Not built. | It would be fast. | It would be a second copy of the policy, and could drift from the first. |
| **The shipped cache, policy and drivers in the simulator, with no checker** | It runs the real code, and gives the same figures every time. | The clients' processors are infinitely fast. |

The model has four servers and 640 or 2,560 clients. A round trip takes 100 to 300 us and keeps its server busy for 10 us.
Threads wake at random times and grab 256 pages, in the same mix of sizes as the real load generator.

## Scaling

At full size the ten cases took 229 s on three threads, and 35 GB. So by default one simulated page stands for eight. Pools, batches,
grabs and rates all shrink by that factor, and the clients and the times stay. The table shows how far that can be trusted. It was measured at `b3028c2`,
with `keelring-lab sim --model --scale N`.

| Case | Round trips a second, scale 1 | Scale 8 | Largest reserves, scale 1 | Scale 8 | Misses, scale 1 | Scale 8 |
|---|---|---|---|---|---|---|
| steady | 46,831 | 42,618 | 2.47% | 2.50% | 0 | 0 |
| wide | 154,476 | 139,664 | 2.13% | 2.06% | 0 | 0.002% |
| step | 47,874 | 42,426 | 2.57% | 2.57% | 0 | 0 |
| stages | 38,243 | 34,440 | 3.02% | 2.98% | 0 | 0 |
| hot | 35,287 | 32,162 | 3.13% | 3.14% | 0 | 0 |
| scarce | 156,272 | 138,781 | 0.50% | 0.49% | 0 | 0.002% |
| dry | 127,892 | 120,547 | 2.22% | 2.23% | 37.1% | 37.8% |
| silent | 46,768 | 43,208 | 2.58% | 2.55% | 0 | 0 |

A scaled model makes up to 12% fewer round trips. It moves far fewer bytes, so bytes can be compared only at one scale.
It misses slightly more, because workers look at the low watermark after every 64 pages at any scale.

## What it shows now

These are simulated figures at `a0c5670`, from `keelring-lab sim --model`.

```text
SIMULATED, with one page for every 8. Shares are in percent.

                               misses             refused           each second          reserves   
case       M pages/s       all  second  client     all   >1 ms   trips      MB  wakeups   mean    max  M trimmed/s
idle            0.00     0.000   0.000   0.000   0.000   0.000   11456    22.0        0   1.87   1.87         0.00
steady         25.00     0.000   0.000   0.000   0.000   0.000   38188    94.8      508   2.68   2.88         0.00
wide           25.03     0.001   0.001   0.121   0.000   0.000  141680   139.0     2292   2.34   2.44         0.21
step           24.97     0.000   0.000   0.000   0.000   0.000   43910    95.6     1061   2.43   2.73         0.01
wide-step      24.96     0.017   0.048   0.228   0.000   0.000  170698   155.9     3605   2.07   2.32         0.32
stages         16.65     0.000   0.000   0.000   0.000   0.000   35572    74.4     1265   2.47   2.98         0.31
hot            24.96     0.000   0.000   0.000   0.000   0.000   31194    97.7      317   2.78   3.50         1.02
scarce         25.04     0.001   0.001   0.038   0.000   0.000  129780   105.9     1891   0.64   0.66         0.00
dry            15.55    37.843  87.547  52.049  37.830   0.028  115563   110.2     5421   0.84   2.80         0.17
silent         24.94     0.000   0.000   0.000   0.000   0.000   43343    98.2      548   2.66   3.14         0.00
```

A pool that is 98% held costs about three times the round trips of a pool that is 80% held, and so does a fleet of 2,560 clients. In both
cases a client's reserve is only a few batches, so each transaction moves little. An oversubscribed pool also costs its servers about
three times as much as a stocked pool.

## What it cannot show

The model misses next to nothing in a step from idleness, but nothing in the model waits for a processor.
So the model says how much work a policy causes, and a real benchmark must say what that work does to a busy machine.

## Wrong guesses

We expected the memory to fall with the scale. Much of it is about 1 MB for each client, which no scale changes. The tests therefore
also shrink the fleet.
