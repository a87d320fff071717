# What the background thread pays for each page and each round trip

**Status:** stands. The code is `crates/protocol/src/ledger/` and `lease/release.rs`.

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
| `memmove` | 8% | under 0.4% |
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
