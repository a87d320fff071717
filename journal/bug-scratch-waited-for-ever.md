# A scratch directory waited for ever

**Found by** an independent test of the change that made the directory wait out an outage. It hung on a link of 1.5 Mbit/s, and if it lost a lease while it started.

**Cause.** Each attempt moved a whole stripe within 5 s, and began again if it failed. Only the main thread looked for lost blocks, and it did so only once the directory was mounted.

**Fix.** Each failure makes a transfer's attempts four times smaller, down to one page. A longer deadline would have done too, but a stop waits for the attempt. A call that fails looks for lost blocks itself.

**Cost.** A stripe that has waited out an outage moves one page at a time.

**Tests.** Those in `crates/cli/src/scratch/blocks.rs`.
