# A slow witness delays a return or a reclaim

**How it shows.** The simulator found it, as seed 72008523 of `parcels` at commit e55a8296. A client's server was paused, and its other server was 0.9 s away. A page that the client had returned was not back a second after the pause. In seed 73001064 of `hazards`, new clients waited for such a server before they began to watch, so a dead client's pages were late.

**The cause.** In each new session, a client [asks the other servers whether this one was restored](bug-distant-witness-passed-for-silent.md), and moves no page until it knows. A client that resumes waits for up to 850 ms, on top of the time that it needs to reconnect.

**What is fixed.** Seed 187 of `parcels` then showed the same with a witness that was silent and had been distant, although another witness answered. Each mark has two witnesses. So a client that has a session with one now waits for at most 700 ms for another with which it has none. The test is `return_beside_a_silent_witness`. The cost is that such a witness must be a little nearer to be heard in time, which matters only if the first lacks the mark.

**Why the rest is open.** The whole wait remains for a witness that is slow, or is the only one. A client that did not wait could put a page into a restored ring that has that page already. We prefer the delay.

**The open case** is `return_beside_a_slow_witness` in `suites/groups/guards.rs`, among the known issues.
