# Silence counts only as far as the holder could have renewed

**Status:** adopted, in `5aff476` and `9bd2d04`. This replaces the rule for counting time in [decision 4](04-clients-watch-their-neighbours.md).
[The promises](../docs/promises.md#what-a-lease-survives) state the result.

## The problem

At `f0d1979` a failure detector counted every gap of up to 750 ms between two answered scans, and no longer gap. That one rule failed in both directions.

| Case, with real processes | At `f0d1979` | Now |
|---|---|---|
| A node is up for 10 ms and down for 100 ms, for 45 s, under 512 clients | 12 lost their leases | none |
| Round trips take 550 ms for everybody, with one spike to 1.2 s | 10 of 32 lost their leases | none |
| The only watchers are 210 ms away | no page was back after 20 s | back within 4.9 s of the lease's expiry |
| Round trips take over 750 ms for good | nobody would ever be reclaimed, by reading | reclaimed, in the simulator |

A fleet that is let in slowly after a restart had the same fault: those who were in first evicted those who were still waiting.

The cause is the same each time. The detector took "the server answered me" as proof that the holder could have renewed. But a holder whose session
has broken needs a place in the node's queue and six round trips in one life of the node.

## The options

| Option | Verdict |
|---|---|
| Count gaps of up to 750 ms (`f0d1979`) | It evicts healthy clients, as the table shows. |
| A longer lease | It breaks the promised 5 s, and a slower server defeats any length. Not built. |
| Before a fence, the detector opens a new session, as the holder would have to | The node's queue is a lottery when clients time out, so one success proves little. A peer that blocks new sessions would stop recovery. Not built. |
| The node reports how many clients are waiting | That works for one transport only, and puts the node's CPU on the path of recovery. Not built. |
| Count arrivals that had been away for over 2 s (`5aff476`) | Bystanders on bad links delayed a reclaim past its deadline in 1 of 40,000 storms. |
| **Count time by how the server has served the detector, and by who else is coming back from the same disturbance** (`9bd2d04`) | Chosen. It passed 60,000 storms. |

Each part of the rule has a planted bug, which the simulator must catch.

| Part | Without it | Planted bug |
|---|---|---|
| Time counts only inside one session. | An outage evicts. | `outage-counts` |
| A lease lasts for at least 24 of the detector's round trips. | A slow server evicts, and distant reclaimers take a seat from each other. | `slowness-counts` |
| A session of under 1 s, up to its last scan, counts for a sixteenth. | A crash loop evicts clients that are further away than the detector. | `brief-sessions-count` |
| Time counts for a sixteenth while clients return that have been away since the detector's own disturbance. | Those who are let in first evict the rest. | `arrivals-ignored`, `arrivals-always-count` |
| Time in a session always counts for something. | Endless troubles put recovery off for ever. | `arrivals-stop-time` |

    keelring-lab sim --suite leases
    keelring-lab sim --suite delays --seeds 40000
    cargo test -p keelring-lab --test faults -- slow_links crash_loop

## The choice

`evidence.rs` turns each scan into an amount of silence. Each client that resumes adds the time that it was away to one
word on the server, and every scan reads that word. The detector thus learns that a queue is still draining without reading any more seats, on any transport.

The price is lateness. Under a server that is never up for 1.5 s, a dead client's pages wait for 64 s of the time that a detector spends in sessions. An eviction loses data
and a late reclaim does not, so we accept that.

The simulator now judges an eviction at the moment of the fence. Only the holder's own pauses, cuts and slow link excuse an eviction, and they must add up to over 2 s.
Before, any fault of the link excused an eviction, however short the fault was.

## Wrong guesses

- We first thought that counting only inside sessions would be enough for crash loops. It is enough when all clients are equally near. A client that is 40 ms away never gets
  through a node that lives for 20 ms, while the near clients get through every time. That led to the rule for brief sessions.
- That rule made recovery in a crash loop slower by design. The new test of endless troubles, which was not yet committed, had a limit of 80 s and now has 160 s.
- Our first model of a slow link delayed a packet by the slowness at the time of its posting, even if a pause held the packet until the slowness had ended. That gave one false
  alarm in 20,000 seeds. The model now uses the time at which the packet leaves.
- A session was first called brief below 2 s. The fault test whose node lives for 2 s at a time then passed only by luck, and later
  failed: every session was brief, and the seat was emptied 24 s late. The bound now follows from what a client needs to come back, which is
  the reconnection delay and six round trips. One second covers a client that is 150 ms away. A client that is further away can be evicted
  by a crash loop whose lives are longer than a second, and still too short for that client.
