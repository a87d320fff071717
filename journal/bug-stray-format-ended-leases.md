# A stray unfinished format ended leases, and a slow clock spoiled a format

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A node served an old region with an abandoned format for 1.5 s, and the holders of the right region lost their pages. Separately, a format after a power cycle, by a machine whose clock was behind, left every server refused as replaced.

**Cause.** A client judged a region's state before it asked whether that region was its own. The time of day ordered formats across a power cycle, and a warden still had the old records.

**Fix.** A region's fault ends a lease at once only if the header names the seat's format. Any other region gets four leases. Formats are compared only within [one founding](../docs/protocol.md#which-pool-a-region-belongs-to).

**Tests.** The scripts `serve_an_abandoned_format` and `format_by_a_slow_clock` in the simulator's suite `foundings`, and the planted bug `stray-region-ends-a-lease`.

**Cost.** A holder whose region has a damaged header, or is in the middle of a new format, may be told up to four leases later. Its pages are refused meanwhile.
