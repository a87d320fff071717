# Count lost pages only after every client has stopped

**Status:** adopted, in the benchmark. [The review](runs/changed-tests.md#several-servers-and-the-two-final-counts) checked that the new count is as strict.

## The problem

Two overloaded runs of `wide` counted one and two pages `lost`, both beside evictions. Either the
allocator loses pages, or the benchmark miscounts. It was the benchmark, and it could also hide pages that were lost.

### How we knew

A throw-away build of ea5d395 did three more things when pages were missing. It audited every server. It had each
client list the pages that it held and that the ownership table called free, and read them. And it named each page that
was dropped under a lost lease.

| Run | `lost` | Audit | Who had the pages |
|---|---|---|---|
| 10 clients, 4 cut off until after the load; 3 seeds | 2, 1, 0 | sound, all held | a live client, which could read them. An evicted one had just dropped the same ids |
| The same with pauses; 3 seeds | 0, 0, 0 | | |
| `wide` with 900 clients on 8 cores; 6 runs | 176, 46, and 0 four times | for the 46: sound, all held | live clients, which could read them. Of the 176 we kept only the last nine lines, which say the same |

    keelring bench workloads/wide.toml --seconds 8 --set clients.count=900 --set clients.threads=4 \
        --set pool.pages_per_server=8388608 --set load.pages_per_s=12000000 --set pool.real_time=false

### The cause

Each client entered its pages in the table again as soon as its *own* load had ended. That went wrong in three ways.

1. An evicted client that had not been told wrote over the next holders' entries. The one page that it drops at
   the end then looked free, and never came to the drain. That gives `lost` 1 or 2, as we had guessed.
2. A starved client entered a grab late, after the rightful holder had finished. It then learnt of its eviction and
   released those entries. We had not guessed that, and infer it: the 46 were missing before anybody dropped a page.
3. The entries of an untold client counted as held. So **its pages could be lost unseen**. With a stranger that
   kept pages, the count was too low in 3 runs of 10: 350 of 385, 350 of 372, and 345 of 385.

## The options

"Before" is `ea5d395`, in which a client entered its pages again when its own load had ended. "After" is the choice below.

| | Before | After |
|---|---|---|
| Half the clients end the load evicted and untold: `lost` is 0 | 1 run of 10 | 10 of 10 |
| The same, and a stranger keeps pages: `lost` is their number | 7 of 10 | 10 of 10 |
| The overloaded `wide` above: `lost` is 0 | 4 of 6 | 6 of 6 |
| Its `evicted` | 0, 0, 0, 4, 0, 2 | 4, 5, 1, 0, 0, 0 |

## The choice

Clients now enter their pages again only when *all* have stopped grabbing. First each reads one page of each lease,
until that works or it is told of the loss. It lets go of the pages of lost leases. If a lease works after the last
grab, no other worker can have its pages, whatever happens later.

The first two are tests in `crates/cli/tests/bench.rs`. The evictions are real, and are not fixed. The read also
brings to light those of which a client had not been told, so `evicted` is stricter than it was.

The two original runs kept no history, so we cannot show that they were the same. A client that is evicted during the
drain still counts as holding its pages until the drainer gets them.

## Wrong guesses

We guessed the first of the three causes, but not the second. The same mistake could also hide pages that really were lost.

## The servers' cores

In such runs `cores_servers` could read 0. The nemesis read the servers' CPU time in its loop, at the first turn after
the start and the first after the end. When it starved, those were the same turn. When it was only late, the figure
was too low: one run above said 0.44, and the others 1.1 to 1.8. A thread at the servers' priority now reads both, and
divides by the time between them. The six runs after said 1.1 to 1.6. A reading that is late by a quarter of the run gives `null`.
