# 370. The wardens decide, with `openraft` and `redb`

**Status.** Stands. [The manual](../docs/wardens.md) says how it is used.

## The problem

Until commit `325c1a76`, no place decided. A change counted once some server had it, each server timed a group by itself, and readers guessed history from what was missing.
Each of the 204 bug entries of that commit was model-labelled with one mechanism. Groups, settings and witnesses had caused 86. The ring, the ledger and the seats had caused 7.

## The options

| Option | For | Against |
|---|---|---|
| CASPaxos on registers in the servers' memory | Nothing more to run. About 4,150 lines, by estimate. | Its voters forget at each reboot. Spin found a confirmed parcel freed after two reboots, in 42 states. With two servers, one silence stops everything. |
| etcd | Proven. | The simulator could run only a stand-in. It trusts an old disk. Every client gains gRPC. |
| Raft among the wardens, with tikv's `raft` 0.7 | 34 crates, built in 34 s. | No release since 2023. Its build runs a bundled `protoc`. Its randomness cannot be injected. |
| **Raft among the wardens, with `openraft` 0.10** | Time and randomness are injected. The record of a loss outlives the lost memory. | 56 crates, built in 42 s. Newly stable, so it is pinned. Wardens get a port and a directory. |

Raft saves no code over the registers. It won because ordinary reboots never reach its unsafe corner, and because formats, quotas and repairs want a leader anyway.

## What the simulation needed

The library runs unchanged on the simulator's executor, which is now [a crate of its own](../testing/executor/src/lib.rs). One thing spoiled replay in a prototype: Tokio's watch channel wakes its receivers in random order, and 30 of 30 seeds differed between two runs.
With [a channel of our own](../crates/warden/src/raft/watch.rs), 200 of 200 were identical. `redb` runs there too, on a disk that fills up, and that keeps a random half of its unsynced sectors when the power fails.

## Smaller choices

- **Calls reuse the memory nodes' handshake,** so a change of the key needs no new step. TLS with a pre-shared key would have added a library to every client. A message's length is signed apart from its bytes, since otherwise a relay without the key could make a warden allocate.
- **A call that waits for a second also looks for another leader.** A frozen leader breaks no connection. A fixed timeout for each attempt would have repeated slow requests, such as a format, for ever.
- **A warden whose default directory cannot be written still starts,** and logs an error. Wardens run from read-only containers today, and refusing to start would have stopped their reclaiming.
- **Raft and its disk each have a thread.** The prototype synced on Raft's thread, where a slow disk delays heartbeats. Entries that arrive during one sync now share the next.

## What it costs

The two columns are not a fair race. The prototype checked no key, read no rolls, and had its libraries at optimisation level 2 on three cores. The product ran at level 1 on two, while other tests used the disk. No release build was measured.

| Three processes | Prototype | Product |
|---|---|---|
| Leader killed, 20 times | 1.2 to 1.6 s | 1.4 to 1.7 s |
| Leader paused, 10 times | | 1.4 to 1.7 s |
| All restarted | 323 to 523 ms | 73 to 100 ms |
| The leader's core at 100 commits a second | 10% | 13.3%, 13.7%, 13.9% |
| At 1,000 | 41% | 47.5%, 56.8%, 51.4% |

A commit's p99 was 7 to 10 ms at 100 a second, and 57 to 60 ms at 1,000. The slowest commit took 26 ms at 100 a second, and 153 ms at 1,000. The target is 100 joins a second on under one core, so nothing was tuned.

    cargo test -p keelring-warden --test processes speed -- --ignored --nocapture --test-threads 1
