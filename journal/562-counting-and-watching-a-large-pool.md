# 562. Counting and watching four billion pages

**Status: stands.**

## The final count

One client drained a pool of 268 M pages in 50 s. The large pool has sixteen times as many, which no machine of ours could hold.

| Option | Why not |
|---|---|
| `keelring audit` | It takes 2 to 7 s on each server's own machine, but it reads the allocator's own books. |
| Each machine drains a part, and the counts are added | A doubled page would make up for a lost one. |
| **Each machine also adds up a hash of its pages** | Chosen. It is 16 bytes for each server, and covers every page across all machines. The clients keep their pages, so only the free 18% move. |

The machines still share nothing but a start time. One that counts too late says so, and `lost` is then not judged.

## What the lab got wrong at this size

- **`--spread` dealt the clients out by their number modulo the machines.** Odd clients are the large ones, so some machines had 1.5 times the mean, and one ran out of memory.
- **The checker scanned all faults for each silence and each slow grab.** A merge had not ended after 17 minutes. With indexes it takes 20 to 90 s.
- **A share started every brief client that was due before it listened again.** On full cores it heard nothing for 33 s. Two clients blocked on their reports, and were convicted as `starved`.

A machine's record of 320 clients and 75 s takes about 5 MB, after thinning.

## The operator's tools

Each look of `top` or the metrics read every slot word and owner word, about 8 MB for 512 GiB, every 0.7 s. By calculation that is over 300 MB/s for 32 servers. Those words are now read once in 33 s at that size, and the seats and groups at every look.
With 10,369 clients under load, `status` took 2.1 s and `doctor` 3.0 s. `status` lists 20 clients, `doctor` shows only the servers' warnings, and the metrics name 1,000 clients.

Transfer rates come from two counters in the node. Clients could publish theirs on RDMA too, but only with a further WRITE at each renewal.
