# `keelring_check` passed lost pages

**Found by** an independent test of the C library.

**How it showed.** After a pause of over a lease, the call gave `OK` for up to 72 ms.

**Cause.** It asked only whether the client had heard of a loss, which takes a new session.

**Fix.** It gives `UNREACHABLE` once the last renewal is 3 s old. No lease is shorter than 4 s. Rust's `is_held` keeps its meaning, which it has always stated.

**Cost.** The call also says `UNREACHABLE` from 3 s into an outage, as a read does. It cannot know of an eviction or a format before the next renewal.

**Test.** `no_check_passes_a_lease_that_may_have_run_out`.
