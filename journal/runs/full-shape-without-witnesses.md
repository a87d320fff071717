# The full shape without the witnesses

    scripts/outsider tidewell --acts storm,lull --seed 4

This is one run, with the product of commit 7eadb3b5, on one virtual machine of 32 cores. An emulated guest used one of those cores for a part of the run. **It failed.**

```text
not_serving: 97 runs got nothing and 55 some from 64.953, in Cut { client: 5, server: 3 }; proxies stalled [0, 0, 0, 0] ms
not_serving: 83 runs got nothing and 72 some from 65.132, in Cut { client: 5, server: 0 }; proxies stalled [0, 0, 0, 0] ms
640 clients x 48 threads, 4 x 67108864 pages, 1 in 1024 followed, 116.441 s, 1643 faults
before the faults: 25.478 M pages/s, 82.5% held, 0 of 199256 runs cut short
machine stalls: 1, 0.06 s in all, the longest 0.06 s
checked: 5401 Empty answers, 4567063 calls in outages, 1711037 holds, 465 hungers of 1 s, 268435456 ids counted, 1128 lost leases, 1782812837 pages grabbed, 82081 reads, 114201 returns
excused: 46821 late pages, 1128 lost leases, 124 slow grabs of paused clients, 1864 slow grabs put down to the machine, 0.0% of the time as stalled
violations: double_hold 0, untold 0, corrupt 0, lost 0, late_reclaim 0, evicted 0, wrong_page 0, hung 0, false_empty 0, late_return 0, starved 0, guessed 0, not_serving 2, surprise 0, unproven 0
FAIL (through the Rust API, seed 4, after 177.685 s)
```

Both violations are one second of one client. Its links to servers 3 and 0 had been cut at 63.7 and 63.8 s, one second after the fleet had begun to churn, and 64 clients at a time were being paused or killed.

We had put [the same symptom](independent-check-at-full-shape.md#at-8cd8b781-and-6f40454a) down to the wait for two silent witnesses, and a prototype without them had passed once. So that was not the whole cause. The rest is not traced.

[Later runs](../550-the-full-check-and-a-flood-of-returns.md#the-result) were clean.
