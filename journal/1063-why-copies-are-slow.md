# 1063. Why the mover is slow, and a design in which every warden moves bytes

**Nothing of the design is built.** [Overlapping the steps](1430-where-a-repairs-time-goes.md) has since removed the first two limits below. The target is 1.9 GB/s, so that a lost server's 512 GiB have their second copies within five minutes.

## The measurement

An earlier form of [this example](../testing/lab/examples/copy_rate.rs) puts 4 GiB of random pairs of 8 MiB on four servers, drains one, and compares every parcel afterwards. All ran on four cores, with no other load and without TLS. This is one run.

It moved 2.16 GB in 5.7 s, which is **0.38 GB/s**. The threads on which the wardens decide took 1.78 s for each GB, and so were busy for two thirds of the time. That one thread therefore allows at most 0.56 GB/s.
No symbol of ours stood out in its profile. The largest were the kernel's wake-ups (14%), `memmove` (6%), the copy into sockets (5%), and page faults with their clearing and unmapping (14% together). So each step's fresh buffer seems to come from the kernel.

The code shows four more limits, which we did not measure.

| Limit | Where |
|---|---|
| A copier reads a step, checks it, copies it into a work list, and only then writes it. Nothing overlaps. | `Copier::fill` |
| There are four copiers, and each takes the first source that suits it. So all four read one server, through the one paced session that also tends it. | `COPIERS`, `Jobs::take` |
| A round ends only when its slowest copier has, and nothing is copied during its hold, check and index. | `Mover::round` |
| The leader allows itself 1 GB/s. | `RATE` |

## The design

Only step 1 of [a round](../crates/control/src/leader/mover/round.rs) moves bytes, and it decides nothing: a sealed part is garbage until an index names it. So that step can run anywhere.

1. The leader opens the shares, as now. It sends a **load** to any warden: its own term, a host, the shares, and up to 16 MiB of parts from one source.
2. That warden runs today's copier on one of several threads, with sessions of its own to the source and the host. It keeps two buffers, and reads the next step while it writes the last.
3. It answers with the places of the sealed parts. The leader gives each source and each host a bounded number of loads, and gives a late load to another warden. The loser's parts are garbage.
4. A round closes on the answers that have arrived, and the next loads are under way during its hold. A slow link then delays only its own load.

Two rules of today's protocol need care, and belong in [the model](../testing/models/moves.pml) first.

- A sweep takes a moved part that no index names for garbage, unless a copier has a seat there. A part whose answer is still on its way has neither. So the leader must not sweep a host while a load for it is open, and a later leader must ignore answers to an earlier term.
- A copier confirms its leader's majority after it has taken its seat. Another warden's copier must ask that leader for this, after its own seat is taken. Frees stay with the leader.

At today's cost for a byte, 1.9 GB/s need 3.4 cores. Three wardens with two threads each would do, and each would carry about 5 Gbit/s each way. That is arithmetic. TLS adds to it, and buffers that are reused should take some off.
