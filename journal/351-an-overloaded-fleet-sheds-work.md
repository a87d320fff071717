# 351. An overloaded fleet does less, and not more

## The problem

After 1,500 idle clients restarted on six cores, each took and gave 2.5 batches a second for over 45 s. Round trips tripled, and 18 leases of running clients were lost.
Nobody was grabbing anything. Every cause was work that the overload itself had brought about.

## The causes

1. **Idle clients replaced the reserve of a slow server,** and trimmed the surplus a moment later. That made the next server slow. They now keep still, and their first grabs wake them.
   This alone ended the overload within 25 s, in three runs that lost 0, 2 and 0 leases.
   In the scene `fleets/idle-restart`, servers that can answer 2.2 times the usual round trips were saturated for 11 s with the change, and for all 27 s without.
2. **Nearly every new client read the whole table of seats.** A client does so when it sees an overdue neighbour and no running one. But a new client has had no time to see anybody renew,
   so one suspected neighbour was enough. For its first 0.7 s, its window now only grows until it holds enough seats that may be running. In a deserted pool that is still every seat.
3. **Starved clients reclaimed the dead,** and scanned three times as often while any were left. They now leave that to others for a while.
4. **A new client took itself to be alone** until its first scan had ended. It fetched eight batches from each server, and gave most of them back. It now uses the estimate from the scan's first READ. We did not measure that by itself.

We found the last three in the last 40 work lists of each session that ended. An ordinary wake-up waited about 0.12 s for a core. After a scan of 130 KB or a reclaim, the next one took 1.4 to 3 s,
because a fair scheduler first gives each of 300 other threads as many milliseconds. A reclaimer's lease of 0.5 s was then long over, and often its own session too.

**Redials were no cause.** In a run that lost two leases, 74 sessions ended, beside the 4,000 first dials. We added no back-off.

## The options

Each row is one run: 1,000 idle clients of a debug build on three cores, of which they need 1.35 when calm, and four nodes and a warden on a fourth core. All have the first change.
The host took a varying share of the cores away, which matters as much as any option, so compare only rows with a like share.

| Option | Stolen | Sessions ended | Leases lost | 99% of the seats usable after |
|---|---|---|---|---|
| Nothing more | not noted | 74 | 2 | 14 s |
| | 8% | 200 | 19 | 16 s |
| | 19% | 3,238 | 308 | over 20 s |
| Scans rest for eight times a timer's lateness | not noted | 4,224 | 406 | over 20 s |
| No watching while timers are 150 ms late, for up to 8 s | 13% | 245 | 39 | 17 s |
| The same at 40 ms | 25% | 618 | 127 | 19 s |
| Change 2 | 15% | 266 | 49 | 16 s |
| Change 2, and no watching while timers are 40 ms late, for up to 20 s | 12% | 2 | 0 | 11 s |
| Change 2, and reclaims wait for 2 s, with scans as before | 22% | 2,370 | 51 | over 20 s |
| The same, with 8 s after a mass failure | 24% | 987 | 26 | over 20 s |
| Change 2, reclaims wait, and scans rest meanwhile | 19% | 40 | 3 | 12 s |
| **All four changes** | 6% | 0 | 0 | 7.5 s |
| | 9% | 0 | 0 | 12 s |
| | 6% | 0 | 0 | 6 s |

Before the last three runs, change 2 did not cover a client whose first 16 seats had only suspects. The rows that stop all watching also had change 4.
No run of the final code met a host that took 19%, so an overload that deep may still cost a few leases.

We first took 150 ms for late, which was just above the ordinary wait, so nothing was shed.

To stop all watching was at least as good as our choice. But a client on a machine that is always busy would then never count a lease out, and promise 2 needs only one running client.
So a strained client goes on counting, and only puts off what follows: by 2 s, or by 8 s at a time after a mass failure in which others are at work.

## The tests

`fleets/idle-restart`, `fleets/newcomers-among-the-dead` and `fleets/starved-watcher` each have planted bugs. The simulator has no model of a shared processor, so only real processes show the lost leases.
[`idle-restart.toml`](../workloads/idle-restart.toml) is such a restart. The table comes from a separate program with five clients in each process.
