# A cold grab through C waits for its cache misses together

**Status:** stands. Both aims are still missed, narrowly. It amends [166](166-a-warm-grab-touches-five-pages.md) and [167](167-a-return-is-one-cache-miss.md).

## The problem

At one page a wake-up, the p99 was 3.8 us through Rust and 37 to 45 us through C. Decision 166 explains the gap. An interrupt of 20 to 45 us strikes a grab in proportion to the grab's length, and the p99 jumps when that share passes 1%.
So the question is why the median was 1.9 us through C, and 1.2 us through Rust.

We sampled the instructions of `keelring_grab_within`. The time is in the library, and nearly all of it is four waits for a page of memory, one after another:
the library's code, the client, the reserve's cell, and the caller's own handle. The last wait was a quarter of the call.

## The options

| Option | Median, us | Misses, % |
|---|---|---|
| The client keeps the addresses of an earlier grab, and prefetches them first (770b547) | 1.8, 1.9, 2.0 | 1.24, 1.39, 1.61 |
| The same build without that prefetch, once | 1.9 | 1.40 |
| **Also prefetch the caller's handle** (ce2c5d9) | 1.5, 1.6, 1.5 | 1.06, 1.19, 1.13 |
| Rust, once, on the machine of the row above | 1.4 | 1.07 |
| a41b433, on that machine | 3.2, 3.1, 3.3 | 2.42, 2.21, 2.50 |

    keelring-lab bench workloads/single.toml --via c --seconds 4 --set warm_up_s=2 --set drain=false

The first two rows are from one quiet machine of 32 cores, and the others from another. The addresses alone gained nothing that we could measure, and we did not try the caller's handle without them.
770b547 also moved one field of the lab's agent, so that the timed part of the agent reads one cache line less.

**C is now about as fast as Rust, but the p99 is 26 to 33 us.** On this machine Rust missed too, with 27 us. The lab's own loop and its readings of the clock have more samples than the library has.
A grab would have to be about 0.2 us shorter to pass here. The wait for the reserve's cell is about that long, and only a copy of the next ids in the client's own page would remove it.

## The return

Seven tenths of a scattered `keelring_return` are still the one load of the handle's word. The call now has about 120 instructions in place of 130 (c0075bc), and a return that begins a chunk of the return set loads the whole chunk.

    PAGES=8000000 scripts/c-bench 'aged 48 4 340000 1 2.5e7'

| Nanoseconds a return, in turn | First machine | Second machine |
|---|---|---|
| a41b433 | 169, 178, 179 | 171, 176, 195 |
| Now | 88, 95, 103 | 96, 102, 96 |
| Now, with huge pages for the table | 90, 94, 95 | |

That is 0.54 of a41b433's, against 0.60 before and an aim of 0.5. We had guessed that huge pages would pay in a fleet, although they had not in one process. They did not, and cost 14 MiB for each process.
