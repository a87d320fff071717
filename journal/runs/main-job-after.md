# The main job under uneven traffic, after the client's cache was rewritten

The columns and the machines are those of [the runs before](main-job-before.md). Each line is one run of `scripts/workloads`.

```text
workload via | M pages/s | p99 us | miss% all/second/client | late% | refused% | cores background/servers/total | reserve%

In turn on one machine, --set warm_up_s=2 --seconds 4. "old" is da695af, which has the cache and policy of f0d1979. "new" is ea7a432.
old tidewell rust 25.5M 1.7us m.055/.059/.093 l0 r0 c7.3/3.9/20 res1.3
new tidewell rust 25.5M 1.3us m.033/.035/.06  l0 r0 c5.3/2.5/16 res3
old tidewell rust 25.5M 1.7us m.051/.053/.098 l0 r0 c6.5/2.8/18 res1.3
new tidewell rust 25.5M 1.3us m.033/.034/.061 l0 r0 c5.1/2.5/15 res3
old tidewell rust 25.5M 1.7us m.051/.054/.087 l0 r0 c6.3/2.7/17 res1.3
new tidewell rust 25.5M 1.2us m.032/.033/.063 l0 r0 c5.1/2.4/15 res3
old wide rust     17.4M 1.7us m31/41/96       l74 r29 c13/7.5/32 res1.1 EVICTED=52
new single rust   0.3M  35us  m1.2/1.3/2.5    l0 r0 c1.8/1.4/15 res1.3
new hot rust      25.5M .9us  m.036/.044/.14  l0 r0 c5.5/2.8/15 res2.5
new flat-out rust 91.4M .19us m.003/.003/.004 l0 r0 c8.2/2.6/26 res1.2

ea7a432, --drain, on a busy host
tidewell-faults rust 24.9M 1.3us m.042/.07/.11 l.92 r0 c6.5/2.5/18 res3.3 silent=.27s

a0c5670
tidewell rust    25.5M 1.3us m.038/.042/.066 l0 r0 c5.9/3.1/17 res3
tidewell c       25.5M 2.7us m.057/.06/.096  l0 r0 c6.2/3.2/21 res3
tidewell nothing 25.5M .38us m.006/.007/.019 l0 r0 c.004/-/6.4 res0
step c           25.3M 2.7us m.85/8.1/3.6    l.31 r.8 c6.1/2.5/19 res3.4
stages c         25.2M 2.7us m1.2/17/6.7     l.15 r1.1 c9.4/3.9/25 res3.7
scarce c         20.7M 3.8us m18/31/31       l5.5 r18 c14/4.8/30 res.83
idle c           0.0M  9.2us m.64/3.4/100    l0 r0 c.49/.28/.84 res1.3 idle=1207us/s
dry c            15.4M 3.2us m39/100/50      l7.3 r39 c8.7/3.3/23 res3.1 refusal.p999=13107us dry=3.1s
silent c         25.5M 2.6us m.054/.075/.081 l.1 r0 c6.1/2.3/19 res3.3 silent=.26s
wide c           13.2M 1.5us m46/51/99       l97 r.17 c16/8/32 res2
overload c       29.6M 1.3us m65/84/77       l78 r21 c8.2/2.5/29 res5.4
  M/s each second:   25 38 32 28 25 24 29 35 33 31 29 26
  miss% each second: .054 .063 33 60 74 84 84 79 40 6 .29 .059

a6bb2ad. The first three lines had a profiler beside them.
wide c           8.6M  1.5us m66/71/100      l98 r.22 c17/8.2/31 res2 EVICTED=4
scarce c         17.0M 4.9us m31/39/66       l23 r31 c13/4.2/31 res.42
tidewell c       25.5M 2.7us m.056/.059/.089 l0 r0 c6/2.6/20 res2.9
wide rust        17.0M .7us  m32/36/96       l94 r.44 c17/7.9/32 res2.4
scarce rust      18.9M 3.6us m24/28/59       l11 r24 c14/4.9/29 res.56
step rust        25.1M 1.5us m1.5/7.4/9.4    l.28 r1.5 c7.4/3/19 res3.8
stages rust      26.8M 1.3us m.073/.083/1.9  l.016 r.002 c9.6/3.9/23 res3.6
```

The background threads take 0.78 of their old processor time at the peak, by the medians. The target was 0.55.
`scarce` through Rust has become **worse**: it missed 0.096% before. The cause of the four evictions in `wide` is not known.

The first full-size runs of the new cache, at 006a8d3 and on a busy host, were worse still. The peak through C missed 79%, `scarce` 39%,
`step` 2.2% and `wide` 42%, with 97 evictions.
