# The main job under uneven traffic, before the client's cache was rewritten

These runs are the "before" of the main job. [The decision](../80-a-benchmark-that-sees-uneven-traffic.md) explains the
benchmark, and [the guide](../../testing/lab/README.md#many-runs-at-once) explains the columns.

Each line is **one run** on an otherwise idle virtual machine with 32 AMD EPYC cores, over loopback TCP, without the
final drain. The runs were spread over several such machines. Near the point at which the cores run out, results vary
widely: the steady peak through C missed 9% in one run, but only 0.3% in the first seconds of `silent`.

- `rust` and `nothing` are commit `da695af`, which still has the cache and the refill policy of `f0d1979`.
- `c` is the library and the servers of `f0d1979`, driven by the load generator of `da695af`:

      scripts/workloads NAME --via rust,nothing SETTINGS
      scripts/workloads NAME --via c SETTINGS --set "clients.library='OLD/target/release/libkeelring_ffi.so'" \
          --set "pool.program='OLD/target/release/keelring'"

- The lines marked `*` are from commit `c35a67a` alone, whose C library still had the handle table of `f0d1979`.

```text
workload via | M pages/s | p99 us | miss% all/second/client | late% | refused% | cores background/servers/total | reserve%

--set warm_up_s=2 --seconds 5
tidewell nothing*  25.5M .35us m.006/.007/.015 l0    r0    c.004/-/6.4 res0
tidewell rust*     25.5M 1.7us m.053/.062/.088 l.021 r0    c7.2/3.6/20 res1.3
tidewell c*        23.2M 33us  m9.1/20/31      l15   r8.4  c8.7/3.6/31 res1.1 refusal.p999=27263us HUNG=4
hot nothing        25.5M .34us m.009/.009/.041 l0    r0    c.004/-/6.2 res0
hot rust           25.5M .99us m.051/.061/.12  l0    r.001 c6.2/2.7/17 res1.7
hot c              25.5M 3.1us m.31/.69/5.1    l3    r.11  c6.4/2.6/23 res1.7 refusal.p999=22020us
scarce nothing     25.5M .38us m.006/.008/.018 l0    r0    c.004/-/6.3 res0
scarce rust        25.5M 1.8us m.096/.1/1.1    l0    r.002 c11/4.8/24  res.77
scarce c           20.1M 12us  m20/38/44       l9.6  r20   c11/4.5/31  res.81 refusal.p999=19923us HUNG=9

--seconds 6
step nothing       25.5M .35us m.006/.008/.019 l0    r0    c.004/-/6.6 res0
step rust          25.0M 1.9us m1.9/11/6.8     l1.2  r1.8  c7.8/4.3/23 res1.3 refusal.p999=19923us
  miss% each second: 11 .096 .063 .058 .056 .052
step c             14.8M 39us  m40/46/78       l58   r38   c6.3/3/30   res.43 refusal.p999=32506us HUNG=136
  miss% each second: 32 41 46 37 42 43
step c*            15.3M 45us  m39/54/82       l42   r37   c6.4/3.2/30 res.92 refusal.p999=27263us HUNG=12
stages nothing     25.5M .46us m.014/.015/.026 l.005 r0    c.005/-/7.9 res0
stages rust        25.5M 1.7us m.073/.077/.13  l.099 r0    c8.2/3.2/21 res2.1
stages c           17.4M 37us  m31/69/51       l19   r31   c7.5/3/30   res2.6 refusal.p999=25166us HUNG=6

--set warm_up_s=2 --seconds 4
wave nothing       25.6M .34us m.008/.009/.041 l0    r0    c.004/-/5.7 res0
wave rust          25.6M 1us   m.054/.056/.17  l0    r0    c6.8/3.8/19 res2.5
wave c             20.5M 262us m20/26/91       l28   r20   c7.2/3.5/30 res2.5 refusal.p999=19923us HUNG=96
sizes nothing      25.4M .9us  m.006/.007/.058 l0    r0    c.005/-/4.4 res0
sizes rust         25.4M 2.8us m.12/.13/.28    l0    r0    c6.9/2.9/16 res1.5
sizes c            25.4M 47us  m1.4/1.6/2.2    l0    r0    c7.3/3.5/24 res1.5
touch nothing      25.5M .4us  m.006/.007/.019 l0    r0    c.039/-/6.6 res0
touch rust         25.5M 1.7us m.046/.049/.084 l0    r0    c14/4.6/27  res1.3 io=524us
touch c            25.7M 4.9us m.26/.37/3.1    l.48  r.031 c13/4.3/31  res1.4 refusal.p999=19923us io=7602us HUNG=1
busy nothing*      25.5M .38us m.01/.012/.029  l.039 r0    c.004/-/19  res0
busy rust          25.5M 1.6us m.052/.052/.095 l.089 r0    c6.2/2.7/28 res1.3
busy c             25.5M 4.9us m.22/.26/.66    l.14  r0    c6.4/2.7/30 res1.3
single nothing*    0.3M  .77us m.13/.14/.49    l0    r0    c0/-/10     res0
single rust        0.3M  29us  m1.1/1.1/2.5    l0    r0    c3/1.8/15   res1.1
first-grab nothing* 0.0M .7us  m.033/.06/6.7   l0    r0    c0/-/.71    res0   first=.27/.67us   (3 s)
first-grab rust    0.0M  3.2us m.13/.18/9.1    l0    r0    c1.5/.93/3.2 res1.2 first=1.9/2.9us
first-grab c       0.0M  11us  m.93/1.2/25     l0    r0    c1.5/.87/3.2 res1.2 first=5.4/11us

--set warm_up_s=2
overload nothing   76.5M .21us m8.9/26/28      l52   r0    c.015/-/18  res0
  M/s each second:   25 38 51 77 102 148 171 135 93 27 25 25
  miss% each second: .007 .011 .018 .029 .036 2.3 16 26 .39 .01 .008 .007
overload rust      22.7M 1.1us m73/96/80       l70   r46   c6.3/2.4/27 res4   refusal.p999=18874us
  M/s each second:   25 38 41 20 9.5 5.9 7.8 14 28 27 30 25
  miss% each second: .057 .06 16 74 91 96 94 87 35 7.2 .071 .059
overload c         18.4M 1.7us m78/95/90       l83   r36   c5.6/2.2/29 res2.6 refusal.p999=23069us HUNG=1
  M/s each second:   25 27 18 8.3 6.2 5.3 8.6 20 29 21 26 26
  miss% each second: .34 24 65 88 93 95 92 84 53 28 12 1.7
dry rust*          15.7M 2.7us m37/100/48      l5.4  r37   c10/4/24    res1.6 refusal.p999=11010us dry=4.8s
  M/s each second:   25 25 1.5 0 0 8.8 12 13 13 20 25 26 25 26
  miss% each second: .054 .97 94 100 100 63 49 47 47 22 .056 .05 .046 .045

--set warm_up_s=2 --seconds 9
silent nothing     25.5M .41us m.007/.008/.016 l0    r0    c.004/-/6.5 res0
silent rust        25.5M 1.7us m.059/.065/.11  l.11  r0    c6.9/2.5/18 res1.3 silent=.44s
silent c           25.5M 4.9us m.33/.77/2.3    l.24  r.059 c7.1/2.6/24 res1.4 refusal.p999=12583us silent=.45s

--set idle_s=4 --seconds 9
mixed nothing      25.4M .7us  m.005/.006/.049 l0    r0    c.029/-/3.4 res0
mixed rust         25.2M 2us   m.27/1.8/5.8    l3.5  r.001 c11/3.9/20  res1.9 silent=.49s io=328us
mixed c            25.1M 13us  m1.1/5.3/11     l5.8  r.014 c12/3.9/24  res1.9 refusal.p999=23069us silent=.49s io=475us

--seconds 5
idle rust*         0.0M  590us m2.5/4.8/100    l0    r0    c1/.55/1.6  res2.1 idle=2479us/s

--set warm_up_s=5 --seconds 4
idle-wide nothing  0.0M  .73us m.025/.098/100  l0    r0    c0/-/.72    res0
```

## What the runs say

- The machine is not the limit. The allocator that does nothing misses at most 0.14% in any second, except when it is
  asked for 200 M pages a second. Its worst client means little in `first-grab` and the idle workloads, where a client
  makes only a few grabs.
- The client gives way when the cores run out. Every run that collapses uses 27 to 31 of the 32 cores, and refuses
  grabs although pages are free. Through C, the steady peak alone can reach that point.
- Beyond its best rate of 41 M pages a second, the Rust client falls to 6 M, and needs two seconds to recover.
- In a dry pool, one refusal in a thousand takes over 11 ms, and a page stayed free for 4.8 s while clients were refused.
- The run of `idle-wide` on Keelring did not finish in the half minute that it was given. It could hardly have: a client
  then had two connections to each server, and the machine allows a process 20,000 file descriptors.
- `lives`, `large`, `crashes`, `wide`, `skew`, `bursts`, `dry` through C and the random workloads have no run here. The
  commands above still measure them on the same commits.
