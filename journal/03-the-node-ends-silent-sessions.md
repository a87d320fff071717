# The memory node ends the sessions of silent clients

**Status:** adopted, in `0da7989` and `1b6db41` for TCP and in `cb0ee30` for RDMA. The periods below are those of that time. A client now posts
for 250 ms after a ping, and its validity window is 700 ms (decision [53](53-an-idle-client-renews-every-450-ms.md)). [The protocol](../docs/protocol.md#the-keep-alive) describes the present rules.
The first table was written after the fact.

## The problem

A fenced client can commit nothing, but it can still post a WRITE. Suppose that a client checks its lease, and freezes just before it
writes to a page. Its seat is reclaimed, and the page gets a new holder. The client then wakes and overwrites that holder's data, which breaks promise 1.
The fault test `late_writer` shows that this write really lands when nothing stops it.

## The options

The first four options were rejected on paper.

| Option | Cost | Verdict |
|---|---|---|
| The client checks its lease just before it posts | nothing | Needed, but not enough. The client can freeze between the check and the post. |
| Quarantine a dead client's pages | its pages stay idle for 30 s | It breaks the 5 s of promise 2, and a longer freeze still gets through. |
| Write pages by CAS | 512 atomics for a page | A server could then take about 4,000 page writes a second. |
| Give each holding its own remote key | work on the server's CPU for each grab | That is allocator logic on the server. |
| **The node ends a session that has stopped renewing** | a deadline for each session | Chosen. |

## The choice

The node sends timestamps from its own clock, and a client acknowledges one only when a renewal has won. The node executes nothing from a session
whose newest acknowledged timestamp is 3 s old. A session is thus dead before its 4 s lease is, and no two clocks are ever compared.
`--no-keep-alive` turns the rule off, for users who accept late writes.

    cargo test -p keelring-lab --test faults late_writer
    scripts/soft-roce stopped cpu_free

[Decision 09](09-emulate-the-nic-over-tcp.md#no-verb-after-the-sessions-end) says how the emulated NIC keeps that deadline exactly.

## Wrong guesses

The emulator suggested that a node which cannot end sessions cannot execute verbs either. That is false of a NIC. The next section is the remedy.

## The keep-alive, when the node is stopped and its NIC is not

The emulator checks a session's deadline before each batch, so stopping its process stops everything.
A NIC goes on. Client A freezes just before a WRITE; the node is stopped and cannot end A's session;
B reclaims A's seat with one-sided verbs and takes the page; A wakes, and its WRITE lands.

| Option | |
|---|---|
| State it as a limit | Two pauses at once would corrupt a page, and a pause is meant to cost only time. |
| Let the device enforce a deadline | Verbs have no such thing. Memory windows are revoked by the same stopped CPU. |
| A second process as the node's watchdog | It can be stopped as well, by the same frozen container. |
| **Clients post only while the node vouches** | Chosen. |

The node answers a ping only after ending every overdue session, and a client posts only for 400 ms
after *sending* a ping that was answered. A's session falls due at most 3 s after its last renewal, and
B reclaims no sooner than 4 s after it. So B's CAS can leave only if the node has done its rounds at 3.6 s
or later. It needs no new rule in the protocol, and no comparison of clocks. Up to a second would be
safe; 400 ms plus the 500 ms validity window also refuses a stopped node's pages within the promised second, as
on TCP. With the condition in `session.rs` replaced by `true`, the `stopped` check fails: the reclaimer's
verb gets through.

The cost is that the keep-alive and "no server CPU at all" exclude each other. `cpu_free` runs with it
off: both nodes stopped for 12.5 s, pages moving in every second, and a killed client's pages with
another worker 0.24 s after its lease ran out. The same check with the keep-alive on fails, as it should.
