# A lease is renewed beside long work, and a slow reclaimer gives way

**Status:** adopted, in `eed16fa` and `c941eb7`. `Seat` was split into `Lease`, `Transaction` and `Quarantine` in `5aff476`, which made this possible.

## The problem

A holder did one thing at a time, and asked between its steps whether a renewal was due. On a slow link that went wrong in three ways.

- A renewal was due again as soon as the last one was answered. Reading a ledger asks once for each bucket, so a reclaimer 210 ms away made a round trip for each of hundreds of buckets.
- A reclaimer could post WRITEs for only 500 ms after a renewal. With round trips of over 500 ms, it renewed for ever and never gave a page.
- A transaction or a sweep makes several round trips in a row. At 450 ms each, they outlasted the keep-alive. The client then needed 2.7 s to connect again, and lost its lease.
  `workloads/hostile.toml` found this after the first two had been fixed.

## The options

| Option | Result |
|---|---|
| Ask between steps, with the next renewal due a period after the last was *posted* (`f0d1979`) | No page was back after 20 s, from 210 ms away. |
| The same, but never sooner than 50 ms after the last *reply* (`5aff476`) | Pages came back. One of four clients that were 450 ms away lost its lease. |
| A task of its own renews, behind a lock on the lease word | Not built. A client whose driver hangs would keep its pages for ever, and every commit would take the lock. |
| Work that does not touch the lease word runs beside a renewal, once that renewal is a tick overdue (`eed16fa`) | None of 16 clients at 450 ms lost its lease. But a reclaimer whose link turned slow now kept the seat from prompt ones, and was late in 1 of 40,000 seeds. |
| **The same, and a reclaimer with round trips of over 150 ms renews only once a second** (`c941eb7`) | Chosen. |

    keelring-lab bench workloads/hostile.toml
    keelring-lab sim --suite delays --seeds 40000
    scripts/mutants renewal-for-each-bucket slow-reclaimer-stays

## The choice

`Lease::keep_during` borrows only the lease, and the work beside it borrows only the transaction or the ledger's segments. The compiler therefore proves that at most one CAS on the lease word is in flight.
On a prompt link the work ends before a renewal is overdue, so nothing more is posted.

A reclaimer may now post WRITEs for 2 s after a renewal, as a client may. A reclaimer that takes a seat from another reclaimer waits out those 2 s before it begins the seat's quarantine. The pages are back before that wait.

## What else the wider faults found

| Finding | Cause | Fix |
|---|---|---|
| A healthy batch was called corrupt. | The READ of its body overtook the CAS that claimed the slot. | The body is read again before it is called corrupt. |
| `Empty` could be false, by reading. | The READ of the counters could overtake the READ of the lease words. | A fence separates the two. No seed has reached this case, so no test covers the fence. |
| `Empty` was false after a restart, in 1 of 20,000 seeds. | A resumed client cleared its flag for spare pages before it had counted the pages that a commit in doubt had brought. | A resume sets the flag (`0b64335`). |
| A free batch was not found for 300 ms, in 2 of 2,000 seeds. | A taker that backs off drew stale tickets from other lanes. | A sweep counts the stale tickets of every lane (`85b3149`). |

## Wrong guesses

- Renewing beside the work also hid the planted bug `stale-segment-claim` from its ordeal, because the frozen reclaimer now learns of its fence one step sooner. The check that the bug removes is still needed when
  the freeze comes one step later. A new run in the suite `leases` freezes the reclaimer there. The old ordeal still runs.
