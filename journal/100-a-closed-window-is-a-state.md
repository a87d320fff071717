# Store the fast grab's "closed" as a state, and never as a time

**Status:** adopted.

## The problem

An outside checker twice saw a grab give a dead server's page over a second into the outage, and nobody could explain that. A later attack did.
The fast grab reads the cycle counter, and then loads the count at which the server becomes suspect. To close that window, the background thread converted a
time in the past to a count, and the conversion gave "now". Each failed reconnect stored a new "now". A worker that lost its processor between its two reads
compared an old count with that newer deadline, and passed. With twelve clients on one core, eleven got a page, even one that a live client held by then.

The simulator could not see this. Its counter was its clock, so the conversion never ran there, and nothing could come between the two reads.

## The options

| Option | Verdict |
|---|---|
| Load the deadline first, and read the counter second. | On paper only. `rdtsc` does not wait for earlier loads, so this needs a fence on the warm path. |
| Convert a past time to a count in the past. | On paper only. The measured rate errs low, which is safe for the future and unsafe for the past. |
| A time that has passed gives no count, and "no count" is a state of the window. | Chosen. It costs one comparison with zero. |

Every count that is stored now belongs to a moment at which the validity window really was open. A stale reading can then only say that the window was open at some moment during the call.

The conversion moved from the library into `cache/cycles.rs`, so the simulator runs it, and `Platform` lost a method.
After the counter has started over, the conversion now measures its rate afresh. Before, the fast path stayed closed until the counter had passed its first reading.

## The other comparisons of that kind

The slow grab, `DataPath::check` and `Permit::is_still_leased` also read a clock before they load a deadline. Their deadlines are always a renewal's posting time plus a
fixed span, or zero. None is ever derived from "now", so a stale reading does no harm there.

## A stale "empty"

Seed 108457847 of `storms` had a cousin of this defect. A sweep proved the ring empty while the client's own reserve had a page. An all-or-nothing grab
popped that page, lost a race for the rest, and put the page back. The next grab saw no reserve and the old finding, and said `Empty`.
Clearing the finding from the worker would race with a sweep that is just ending. So the worker notes the time, and every finding whose sweep began before that time is void.
