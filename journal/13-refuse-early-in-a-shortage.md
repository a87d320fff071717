# Refuse early in a shortage

**Status:** adopted, in `4ccd750` and `5914c74`. The cache still refuses early, by a rule that was rewritten with it (decision [41](41-one-budget-for-the-reserves.md)).
The benchmark no longer lowers its workers' priority ([decision 80](80-a-benchmark-that-sees-uneven-traffic.md)), and the background thread now takes the highest priority that it may.

## The problem

The first full-size run with a reserve (7b1476d) moved 0.17 M pages/s, missed 99.3% of
its grabs and evicted 175 leases. The memory nodes got 0.6 of the 32 cores. The same commit at a quarter
of the size, on 8 cores, missed 0.07%. So the design was fast enough, and something was unstable.

**The cause.** Once reserves run dry, every grab sleeps out its 5 ms. With 30,720 threads that is 6 M
timer wake-ups a second, more than 32 cores can do. The threads that could end the shortage then get the
same sliver of a core as each sleeper.

## The options

"Full size" below is `keelring bench workloads/tidewell.toml` for 8 to 12 s on an isolated 32-core
virtual machine (AMD Zen 3 in every run that recorded it). Each figure is one run.

| Step | Full size | What we learnt |
|---|---|---|
| Refuse at once when no page has come for a deadline and a sibling already waits (4ccd750) | 22.8 M/s; misses fell from 31% to 1.2% over 12 s | It recovers. But each refusal is a lost grab, where a waiting thread loses one in 5 ms: with the next step too, bursts missed 14.8%. |
| Count those refusals as demand (8f72ce9) | 25.5 M/s, 0.14% | The reserve followed pages *handed out*, so a starved client asked for less. That commit also has decision 14's change, and raised the nodes' and drivers' priority. |
| Refuse early only after 100 ms (e565f03) | 23.3 M/s, 11%; again 23.1 M/s, 10% | Worse. Bursts on 8 cores went from 0.74% to 0.08%, but at full size the collapse came back for seconds. |
| Workers at nice 19, nodes at -20, early refusal after 50 ms (5914c74) | 25.5 M/s, 0.09%, nothing refused; bursts 0.29% | Kept. |

## The choice

We kept the last row. A grab is refused at once when no page has come for 50 ms, and refused grabs count as demand.

**Is lowering the workers' priority fair?** It is a setting of the benchmark (`clients.nice`), for fleets of
1,000 threads or more, and Redis gets the same. In Tidewell's fleet a worker never shares a core with a
NIC. What the library does by itself is raise its background thread by 5, where it is allowed to.

## Wrong guesses

We thought that nice -15 put the memory nodes first. But priority is a share, not an
order: 16 node threads of weight 29,000 against 30,720 runnable workers of weight 1,024 get 1.4% of the
machine, and they need 12%.

## The same disease among failure detectors

With 2,560 clients, overload made renewals late, so every failure detector widened its watch, and then every one
tried to reclaim every overdue seat: 0.44 atomics a page, 30 cores in background threads, 711 evictions.
Now only trouble among a client's own neighbours widens its watch, a renewal is overdue after 500 ms and
not 250, a failure detector that has lost four races waits for its next look, and a transaction that took over 100 ms
halves the next. The same workload on the same kind of machine is still short of CPU, but evicted nobody.
