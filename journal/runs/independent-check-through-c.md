# An independent check through the C API

This check was written from the contract, the documents and the C header alone.

## The promises

1. A page has one holder, who reads what it last wrote and is told of a lost lease.
2. No page is lost, a dead client's pages return within 9 s, and short pauses cost no lease.
3. A grab answers truthfully within 100 ms of its deadline.
4. A returned page is grabbable within 1 s, and nobody starves.
5. An unreachable server's pages are refused, and are intact afterwards.
6. A parcel outlives its writer, reads exactly, and is listed until it is freed or its group ends.

## The method

Sixteen processes of four threads recorded their grabs, returns, transfers and parcel calls against four memory nodes and a warden, on six cores. Each run lasted 84 s, and about 58% of it had no fault. Four times a run, the workers idled while a fresh client drained exactly the unheld pages, and single returns were timed. A final drain had to yield the whole pool.

The roomy runs had 32,768 pages, and the exhausted runs had 16,384. Each had eight client kills, four client pauses, three link cuts, a node pause, a node restart, a restart with an empty region and a warden kill. The storms had 4,096 pages, 56 client kills, 16 client pauses, eight link resets, eight node restarts, four node pauses and a warden kill. In every run, about 16 clients also froze after a confirmed return.

A separate judge caught all 14 kinds of violation planted in a record. Its first version raised false alarms on the first record, and then crashed on the second. It ignored closes, misordered overlapping calls and rejected a documented repeated return. It was corrected, without a second reviewer, and the same records were judged again. Nothing changed between the two commits' runs.

## The runs

| Commit | Run | Calls | Pages grabbed | Violations | TableFull refusals |
|---|---|---|---|---|---|
| 2db2775 | roomy | 777,267 | 1,446,833 | 0 | 0 |
| 2db2775 | exhausted | 611,896 | 789,130 | 0 | 0 |
| 2db2775 | storm | 473,949 | 489,291 | 0 | 2,126 |
| a30cf41 | roomy | 874,117 | 1,626,113 | 0 | 0 |
| a30cf41 | exhausted | 941,221 | 1,250,831 | 0 | 0 |
| a30cf41 | storm | 841,253 | 920,854 | 0 | 2,537 |

## The findings

No promise was seen broken. The slowest grab overran its deadline by 78 ms, and the slowest timed return took 0.23 s. The clients stalled for up to 372 ms on the first commit, and 54 ms on the second.

The judge flags the storms' TableFull refusals as unexpected errors. They are documented, and those servers had only 68 parcel slots each. The refusals were not verified individually.

On a30cf41, the last free page reached a draining client up to 1.37 s after the workers idled, with no false Empty. The documents allow "about a second" for giving up reserves.

On 2db2775, a 1 MB put with a `full_wait` of 0.1 s took 3.6 s to answer Empty. The header suggests a tighter bound.

## What was not checked

The check did not cover RDMA, performance, operators' commands, queued transfers or streamed parcels. Reclaim and false Empty were checked exactly only during the drains. No refusal streak reached 1 s, so the starvation rule was never triggered. The warden's death was not confirmed to interrupt a reclaim.

## After the last fix

Another reviewer repeated the three runs unchanged on 2194ca1, with 890,947, 961,512 and 887,418 calls. No promise was seen broken. The last free page arrived 1.50 s after the workers idled.
