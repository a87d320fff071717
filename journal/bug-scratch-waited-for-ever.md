# A scratch directory waited for ever

**Found by** an independent test of the change that made the directory wait out an outage. It hung on a link of 1.5 Mbit/s, and if it lost a lease while it started.

**Cause.** Each attempt moved a whole stripe within 5 s, and began again if it failed. Only the main thread looked for lost blocks, and it did so only once the directory was mounted.

**Fix.** Each failure makes a transfer's attempts four times smaller, down to one page. A longer deadline would have done too, but a stop waits for the attempt. A call that fails looks for lost blocks itself.

**A third wait** was found by an independent test of the clients. A start in a full pool kept its parent directory's lock, so the neighbour that held the pages could not unmount, and returned them only after a minute. A stop now returns its pages first. A start, which has no file to lose, gives up after 20 s.

**Cost.** A stripe that has waited out an outage moves one page at a time.

**Tests.** Those in `crates/cli/src/scratch/blocks.rs`, and `a_start_that_waits_for_pages_does_not_keep_their_holder_from_stopping`.
