# A node that is behind says so, and a client keeps its place in the queue

**Status:** adopted, in `crates/node/src/tcp/lag.rs` and `crates/verbs/src/handshake/dial.rs`. It extends [decision 51](51-silence-counts-only-with-evidence.md).

## The problem

One [run of `wide`](runs/main-job-after.md), with 2,560 clients and four nodes on 32 full cores, evicted four healthy clients. That run logged nothing about them.
So we first made a lost lease explain itself, in the logs of both the holder and the reclaimer. Then we put a smaller fleet on fewer cores:

    KEELRING_LOG=error,keelring::lease=warn,keelring::reclaim=info setsid -w taskset -c 30-31 \
        keelring-lab bench workloads/wide.toml --via c --seconds 10 --set warm_up_s=2 \
        --set clients.count=700 --set clients.threads=2 --set pool.pages_per_server=18349800 --set load.pages_per_s=7000000

All the victims of one run were on one server, and the two logs disagreed about that server:

    the lease is lost ... Its last renewal was posted 23.0s ago. The session ended 1.8s after that (the connection broke:
    no answer within 1s), and 14 more followed. In the last 23.4s, the background thread had work for 240.5ms, ran for
    51.5ms, and waited 2.6s for a processor.

    took back 4948 pages from "bench-202" ... The seat was silent for 4.2s, while the server answered us in 409.9µs.

The victim was running and kept trying to connect. The scheduler's statistics for the node's threads, and `ss -ltn`, showed the rest.

1. The scheduler gives each thread of the node the same share as one client's background thread. That was 2 to 3% of a core.
2. Round trips grow to a second, and most sessions break. The few that remain now have idle workers, and are answered at once.
3. Everybody else queues at the listener, which has the same small share. A client hangs up after a second, and queues again.
4. Once the queue is longer than a second, it holds only abandoned connections. We saw 2,708 of them, for 700 clients. Nobody gets in, and the retries keep the queue full.
5. The remaining clients see a prompt server to which nobody is returning, and evict the others.

There are two faults here. The failure detector took its own thread of the node for the whole node. And the queue, once it had collapsed, never recovered.
The full-size run left no log, so we infer that it had the same cause. A run in which only steps 1 and 2 occur can also evict a few clients: one of ours evicted one.

## The options

Each figure is one run of the command above, on a machine that had other work. The runs vary widely.

| Option | Healthy clients' leases lost | Verdict |
|---|---|---|
| As it was | 661, 0, 0, 0 | With 640 clients on two to four cores, eight runs lost 424, 113, 1 and five times none. |
| The node goes from nice -15 to -20 | | Adopted, since a node must not rank below clients. It is no cure: the benchmark's nodes had -20 in every run here. |
| The node runs in real time | | Not built. It needs a privilege, and a flood of strangers could then take whole cores. |
| All threads of the node wait for the slowest | | Not built. It turns one late thread into an outage for everybody. |
| Each reply says whether a thread of the node is behind, and time then counts for a sixteenth (`a7ec9f0`) | 371 | The first eviction came after more than a minute, but the collapsed queue outlasted that. |
| The node serves the newest connection first | | Not built. The kernel's queue is first in, first out, and the listener lacked the time even to empty it. |
| **The same bit, and a client keeps its oldest unanswered handshake open** | 0, 0, 0, 0 | Chosen. |

Those runs collapse only now and then. Pausing one node for 2 s makes all its clients queue at once, and gives a clearer comparison. We added `--with pause.toml`, whose one fault is
`{ kind = "pause", target = "server", at_s = 2, for_s = 2 }`, and ran the two builds in turn.

| Build | Healthy clients' leases lost |
|---|---|
| As it was | 580, 1,301, 4 |
| As chosen | 0, 0, 0 |

## The choice

The listener and each worker that serves sessions check in with a timer ten times a second. The timer queues behind their other work. If a check-in is over 150 ms late, every reply says so.
A failure detector treats that time like time in which the node is admitting a fleet. The time still counts for a sixteenth, so a peer that overloads a node cannot put recovery off for ever.

A client still reports the server as unreachable after a second, and still opens a new connection for each attempt, in case the network has lost the old one. But the client also keeps its first
connection open, and goes on with whichever the node answers first. So every client that is in the queue gets in when its turn comes.

The price is that a dead client's pages come back late while a node is overloaded. A thread that stays stuck for over a minute still costs its clients their leases, as [the promises](../docs/promises.md#what-a-lease-survives) say.

    cargo test -p keelring --test starved_node       # stops two of a node's threads for 7 s
    cargo test -p keelring-node --test node queueing
    scripts/mutants behind-counts

The simulator had a fault in which a node lets nobody in, but it excused the evictions that followed. Over TCP it no longer does. On RDMA it still does, because a device cannot report that its node is behind.
With the keep-alive, a stopped RDMA node vouches for no session, so nobody can judge. Without the keep-alive, that case remains open.

## Wrong guesses

- We suspected a starved or blocked background thread, as in [decision 76](76-heap-headroom-for-the-background-thread.md), and a renewal that waited behind long work. No victim whose log we read showed either.
- We suspected that the keep-alive ended sessions which the node had not got round to reading. The clients ended those sessions themselves, after a second of silence.
- We took the bit for the whole fix, since it passed the test with stopped threads. Only the overloaded fleet showed the queue.
