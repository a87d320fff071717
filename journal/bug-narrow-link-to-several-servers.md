# A narrow link to several servers costs a first lease

**How it shows.** An independent tester connected an idle client to two, three and four servers over one link of 125 kbit/s, beside a near warden. The client lost its first lease, although [the promises](../docs/promises.md) say that this rate is enough.
With four servers it also happened at 160 kbit/s, and in one run of two at 250 kbit/s. No written page was lost in those runs.
It did not happen with one server at 125 kbit/s, with eight at 1 Mbit/s, or without a warden.

**The cause** is not known. [The first scan of the leases](bug-first-scan-cost-a-lease.md) is now paced, which mended the cases of one server and of 1 Mbit/s. That scan cannot be the only cause, because the bug also shows with 256 seats. No further fix has been tried yet.

**The test.** `narrow-link-to-several-servers` in [`narrow_links.py`](../testing/known-issues/narrow_links.py) is expected to fail. It runs in real time, and the bug does not show in every run.
