# The main job, final runs

The lines are those of `scripts/workloads`, which [the lab's reference](../../testing/lab/README.md) explains. Most runs had `--set warm_up_s=2 --seconds 4`. Each machine had 32 virtual cores.
A line `-- waited N s` begins a group of runs, and says for how long the virtual processors together waited for their host during that group. Two groups waited for over 600 s, and their runs collapsed.

## In turn with the first client

`old` is f0d1979 and `new` is 47bbfea. Each ran `bench workloads/tidewell.toml --seconds 10`. The last figure of such a line is the p99 in us. The other lines are of 47bbfea.

```text
-- waited 2 s
old grabs=2.551e+07 returns=2.551e+07 miss=0.00054 miss_worst_client=0.00085 background=6.264 servers=2.381 reserve_max=0.01343 1.599
-- waited 1 s
new grabs=2.551e+07 returns=2.533e+07 miss=0.00032 miss_worst_client=0.00079 background=4.633 transfers=0.3533 servers=2.166 reserve_max=0.02864 1.215
tidewell c 25.5M 2.7us m.058/.063/.13 l0 r0 c6/3.4/20 res2.9 16s
single nothing 0.3M 1.2us m.18/.19/.75 l0 r0 c0/-/9.3 res0 8s
single rust 0.3M 24us m1/1.1/2 l0 r0 c2.2/1.6/15 res1.3 15s
-- waited 0 s
old grabs=2.551e+07 returns=2.55e+07 miss=0.00062 miss_worst_client=0.00092 background=5.916 servers=2.349 reserve_max=0.0136 1.535
-- waited 1 s
new grabs=2.551e+07 returns=2.551e+07 miss=0.00037 miss_worst_client=0.00056 background=4.586 transfers=0.3373 servers=2.268 reserve_max=0.02873 1.215
tidewell c 25.5M 2.7us m.056/.059/.098 l0 r0 c5.6/2.8/19 res2.9 16s
skew c 25.6M 1.9us m.05/.055/.16 l0 r0 c5.3/2.5/17 res3 reused=1.7% 16s
lives c 25.5M 2.7us m.057/.06/.088 l0 r0 c5.5/2.7/19 res2.8 16s
stages c 26.8M 2.6us m.09/.12/2.4 l.031 r.017 c8.2/3.8/24 res4.3 refusal.p999=8913us 16s
-- waited 0 s
old grabs=2.551e+07 returns=2.551e+07 miss=0.00064 miss_worst_client=0.001 background=5.708 servers=2.345 reserve_max=0.01352 1.535
-- waited 2 s
new grabs=2.551e+07 returns=2.545e+07 miss=0.00038 miss_worst_client=0.00088 background=4.64 transfers=0.3365 servers=2.299 reserve_max=0.02858 1.215
tidewell c 25.5M 2.7us m.057/.058/.1 l0 r0 c5.4/2.6/18 res2.8 16s
bursts rust 25.1M 1.2us m1.3/2.3/19 l9.5 r1.3 c5.7/2.3/16 res3.2 refusal.p999=25166us 18s
bursts c 22.7M 2.3us m11/37/63 l21 r11 c6.9/2.8/22 res5.2 refusal.p999=18874us 18s
```

## In turn with Redis

These are runs of 40 s at 4eb2472, with and without `--via redis`.

```text
-- waited 6 s
new grabs=2.55e+07 returns=2.547e+07 reused=3.48e+04 miss=0.00032 miss_worst_second=0.00036 miss_worst_client=0.00042 late=0 background=5.068 transfers=0.3917 servers=2.203 reserve_max=0.02904 atomics_per_page=0.00604 1.215
redis grabs=2.55e+07 returns=2.551e+07 reused=0 miss=0.00029 miss_worst_second=0.00041 miss_worst_client=0.0004 late=0 background=3.276 transfers=0.368 servers=1.804 reserve_max=0.02969 atomics_per_page=0 0.831
-- waited 4 s
new grabs=2.55e+07 returns=2.521e+07 reused=3.023e+05 miss=0.00039 miss_worst_second=0.0004 miss_worst_client=0.00081 late=0 background=4.939 transfers=0.3763 servers=2.345 reserve_max=0.02874 atomics_per_page=0.00597 1.279
redis grabs=2.55e+07 returns=2.551e+07 reused=0 miss=0.00026 miss_worst_second=0.00035 miss_worst_client=0.00036 late=0 background=3.192 transfers=0.3597 servers=1.762 reserve_max=0.02968 atomics_per_page=0 0.799
-- waited 12 s
new grabs=2.55e+07 returns=2.545e+07 reused=5.993e+04 miss=0.00039 miss_worst_second=0.0004 miss_worst_client=0.00081 late=0 background=4.954 transfers=0.3823 servers=2.256 reserve_max=0.02856 atomics_per_page=0.00603 1.279
redis grabs=2.55e+07 returns=2.551e+07 reused=0 miss=0.00024 miss_worst_second=0.00031 miss_worst_client=0.00034 late=0 background=3.09 transfers=0.3469 servers=1.667 reserve_max=0.02944 atomics_per_page=0 0.767
```

## Every workload

These runs are of 4eb2472. The later commits change only what a client does at a flush, and the command `server add`.

```text
-- waited 883 s
tidewell nothing 25.5M .43us m.018/.02/.039 l0 r0 c.005/-/8.2 res0 15s
tidewell c 8.2M 3.2us m69/78/99 l43 r63 c6.5/-/22 res3.1 refusal.p999=9437us HUNG=4 28s
tidewell c 12.1M 3.2us m54/60/89 l41 r52 c6.6/2.2/25 res3 refusal.p999=11534us HUNG=2 26s
single nothing 0.3M 1.2us m.5/.54/1.6 l1.9 r0 c0/-/12 res0 11s
single rust 0.3M 39us m1.6/1.6/3 l7.8 r.004 c4.6/1.9/19 res2.1 24s
single c 0.3M 51us m2.3/2.4/4 l2.3 r.006 c3.2/1.6/19 res1.4 22s
-- waited 134 s
step rust 25.5M 1.3us m.051/.056/.12 l0 r0 c6.4/3/18 res2.8 reused=2.1% 19s
step c 25.5M 2.9us m.068/.07/.12 l0 r0 c7/3.2/23 res2.8 reused=2% 18s
scarce rust 25.5M 1.3us m.077/.079/.2 l0 r0 c2.6/1.3/12 res1.1 reused=88% 16s
scarce c 25.5M 2.9us m.096/.1/.21 l0 r0 c3.3/1.6/18 res1.1 reused=88% 19s
wide rust 25.6M 1.5us m.11/.11/.25 l.012 r0 c4.9/2.4/17 res2.8 reused=97% 29s
wide c 25.6M 2.9us m.12/.12/.28 l.002 r0 c5/2.5/20 res2.8 reused=97% 30s
-- waited 631 s
stages rust 26.8M 1.2us m.055/.063/1.7 l.18 r.003 c8.9/3.5/23 res4.5 19s
stages c 22.4M 2.9us m15/24/37 l25 r15 c9.2/2.9/27 res4.6 reused=7% refusal.p999=19923us 21s
bursts rust 22.8M 1.2us m11/14/36 l20 r11 c7.3/2.6/20 res3.6 refusal.p999=23069us 23s
bursts c 24.6M 2.4us m3.5/5.5/26 l22 r3.5 c6.6/2.4/21 res3.4 refusal.p999=22020us 20s
hot c 25.5M 1.7us m.053/.059/.2 l0 r0 c6.1/2.7/20 res3 21s
skew c 22.7M 2.2us m11/16/49 l34 r2.4 c8.5/3.3/24 res3.9 refusal.p999=13631us 21s
wave c 25.6M 2us m.049/.05/.11 l.006 r0 c5.4/2.3/19 res3.8 reused=2.9% 21s
lives c 25.7M 2.8us m.4/1/20 l12 r.32 c8.5/3.1/25 res5.4 refusal.p999=22020us 20s
sizes c 25.4M 5.9us m.13/.15/.3 l.001 r0 c6.5/2.9/19 res3.2 18s
busy c 25.5M 2.8us m.05/.053/.08 l.13 r0 c6/2.7/28 res2.8 19s
-- waited 16 s
large nothing 25.4M 12us m0/0/0 l0 r0 c.005/-/3 res0 9s
large c 25.4M 1114us m1.8/2/19 l0 r.004 c5.6/2.7/15 res3.4 reused=1.3% 16s
touch rust 25.5M 1.3us m.046/.048/.081 l0 r0 c9.5/4.8/23 res2.8 io=246us 18s
touch c 25.5M 2.7us m.058/.061/.1 l0 r0 c9/4.4/25 res2.9 io=246us 18s
silent c 25.5M 2.6us m.06/.072/.14 l.1 r0 c5.6/2.3/18 res3.1 reused=2.4% silent=.43s 25s
idle rust 0.0M 5.4us m.94/1.7/100 l0 r0 c.5/.29/.86 res1.3 idle=1241us/s 14s
flat-out rust 89.6M .21us m.003/.003/.004 l0 r0 c8/2.6/26 res2.1 13s
-- waited 5 s
dry c 16.5M 2.9us m33/100/37 l0 r33 c6.1/2.7/19 res2.7 reused=31% refusal.p999=57us dry=.65s 27s
  M/s 25 25 1.9 0 0 12 13 13 13 25 25 26 25 26
  miss% .07 2.8 92 100 100 41 39 39 39 2.5 .061 .068 .065 .063
overload c 33.7M 1.4us m60/81/77 l78 r15 c8.1/2.5/29 res5.1 reused=19% refusal.p999=15204us 24s
  M/s 25 38 38 36 35 36 38 38 36 28 28 27
  miss% .058 .059 22 47 61 76 81 77 43 12 3.9 .064
random:4(stages+sizes+lives+touch) c 25.6M 3.1us m.08/.084/.2 l8.2 r.001 c7.7/3.4/21 res3.2 reused=1.1% io=4981us 16s
random:5(swings+sizes+lives+touch) c 15.0M 3.5us m.093/.1/.25 l0 r0 c4.7/2.5/13 res3.1 io=197us 17s
random:6(step+hot) c 25.5M 1.8us m.057/.063/.14 l0 r0 c5.1/2.6/17 res3 20s
-- waited 5 s
tidewell-faults c 24.9M 2.7us m.052/.063/.065 l.053 r0 c5.4/2.1/18 res3.1 reused=1.7% silent=.44s 80s
mixed+crashes c 25.2M 4.9us m.38/3.2/5.4 l4.3 r.008 c8.6/4.1/21 res3.2 reused=1.6% silent=.62s io=188us 31s
```

The other runs of `bursts` with the final policy are in [decision 91](../91-bulk-returns-take-turns.md). The plain ring of f77fd30 was not run again; [decision 12](../12-batches-and-a-reserve.md) has its figures.
