# A client's first scan cost its lease

**How it showed.** An independent tester of the core connected an idle client over 125 kbit/s, or over 1 Mbit/s to eight servers, beside a near warden. The client lost its first lease, before it had a page.

**The cause.** A link counts as wide until it has proved narrow. So the first scan of 32 KiB was sent whole to each server, and the renewals waited behind it. The simulator's scripts started their warden only after that scan.

**The fix.** Before its first long scan, a client reads 4 KiB of lease words, and then four times as much each time. It stops once the link has proved narrow, and the scan is then paced.

**The test.** `start_on_a_narrow_link` in the simulator's suite `leases`, with the planted bug `first-scan-is-not-sampled`.

**The cost.** With the default seats, a client that must watch all of them takes two more round trips, once.

[With several servers](bug-narrow-link-to-several-servers.md), the first refills did the same.
