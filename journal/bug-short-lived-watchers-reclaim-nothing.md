# Watchers that live for 1.5 s reclaim nothing

This is still open.

**How it shows.** No warden runs, and every client closes after 1.5 s. A dead client's pages then never come back.

**The cause.** A detector's count outlives it only as the suspected bit, which stands for half a lease. A watcher that lives for under 2 s never sets that bit.

**Why it is not fixed.** A finer count must lie in the lease word itself, because only there does the holder's next CAS clear it in the same step.
The sequence number's word has room, but a holder's CAS can land without the FAA behind it. A count that was kept there could then exceed the real silence, and give a page two holders.
The lease word is full. Two bits could come from the heartbeat, which would then wrap after 8,192 commits, and that needs its own proof. These designs were only reasoned through, and none was built.

**What to do meanwhile.** Run a warden. The pages are late, and not lost.
