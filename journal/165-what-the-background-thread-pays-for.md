# What the background thread pays for each page and each round trip

**Status:** the changes stand, and the aim is missed. The code is `crates/protocol/src/ledger/` and `lease/release.rs`.

## The problem

At the peak, the background threads of a41b433 used more processor time than those of the Redis peer. The aim was 0.75 of a41b433's.
The refill policy decides how many round trips there are. This decision is about the cost of each page and of each round trip.

## Where the time goes

These are shares of the threads named `keelring-client`, from `perf record -F 150 -a` during `tidewell` through C on a quiet machine of 32 cores.
Both columns have the old policy, with 43,000 round trips a second. Each is one profile.

| | a41b433 | 6d0c5f7 |
|---|---|---|
| `_raw_spin_unlock_irqrestore`, which we take to be waking the node's thread | 26% | 28% |
| The set of ids | 18% | 16% |
| `memmove` | 8% | not resolved; 6% in a later profile |
| `malloc`, `realloc` and `free` | 9% | 7% |

The rest is the kernel's TCP, and a flat tail of the protocol and Tokio. A trace of system calls showed one `sendmsg` and one `recvfrom` for each
round trip, and under one `epoll_wait`. So no system call is left to remove, and **most of the cost is for round trips, not for pages**.
`single` shows the same from the other side: it moves 1% of the peak's pages in 28,000 round trips a second, and still costs 2.3 cores.

## What we changed

- **The set of ids lies in a few long lists** (1e104aa), and records are encoded in the work list itself. The old set had 1,024 small vectors for each seat.
  With 200 sets of 86,000 ids that take turns, on a busy machine, a toggle and its checkpoint took 14.5, 13.1 and 9.8 ns, against 19.0, 14.6 and 14.1.
- **A close or a reclaim gives pages back in the order of the checkpoints** (8d79c34). A record then says that whole buckets are empty, and lists no ids.
  The first idea was a new kind of record that says "everything below this id is gone". The checkpoints could already say so, and the format did not change.
  [Decision 168](168-a-commit-grows-only-while-it-meets-no-queue.md) has the bytes.

## What did not pay

- We guessed that the loops over ids were held up by stores whose addresses the processor learns late. Loading eight ids at a time, and
  compacting by a mask, made reading slower: 9.9 and 8.3 ns an id, against 6.8 and 7.0. That was never committed.
- A round trip makes a few dozen allocations, and no one site has more than an eighth of them. By the profile, removing any site saves under 1%. This is on paper only.

## The result

    keelring-lab bench workloads/tidewell.toml --via c --seconds 7 --set warm_up_s=4 --set drain=false

| In turn, on a quiet machine | a41b433 | These changes, with a draft of the policy of windows |
|---|---|---|
| `cores_background` | 5.79, 5.78, 5.30 | 5.30, 6.41, 6.03 |
| Round trips a second | 41,000 | 49,000 |

That is 1.04 of a41b433's median, and inside the noise. With the old policy and a fifth of the fleet, on a shared machine, the changes gave 0.73, 0.68 and 0.76 cores against 0.82, 0.71 and 0.73.
So they gain nothing that we can measure at the peak. A round trip costs about 80 us here, by `single`. At that price, 0.75 needs about 28,000 round trips a second.

## The highest rate

These are single runs of the same draft, through C, on the one machine.

| Load | Pages a second | Misses | Returns through the ring | Cores of 32 |
|---|---|---|---|---|
| `tidewell` at 35 M | 35.0 M | 0.09% | 100% | 28.4 |
| `tidewell` at 45 M | 44.8 M | 0.09% | 72% | 31.9 |
| `flat-out` with 20 clients, a closed loop | 66.3 M | 0.01% | 100% | 27.7 |

The limit here is the machine, most of which runs the load generator. The four nodes used 2.6 cores at 66 M. On a network, we expect the limit to be the servers' links:
by the format, a page costs 16 bytes into its server and 4 bytes out, so 75 M pages a second is 2.4 Gbit/s into each of four servers. Packing ids into 26 bits would save 15%. That is not built.
