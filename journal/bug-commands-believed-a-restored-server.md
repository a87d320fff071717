# The commands believed a restored server

**Outcome.** The age marks and their witnesses have since been deleted, with their tests and what was open here about restores. [Decision 310](310-ask-the-hypervisor.md) says why.

**How it showed.** Two independent testers, of the operator's tools and of histories, restored a server to a snapshot that lacked a parcel. No client or warden was running. `status` and `audit` found nothing, and an orderly removal succeeded. The group's list then left the parcel out, without an error.

**The cause.** Only clients and wardens read [the age marks](../docs/protocol.md#a-restored-machine-is-refused).

**The fix.** Whenever a command reads the pool's settings, it reads the marks too, and then compares each server with them. A server that is behind is poisoned, so its removal needs `--force` and counts as a loss.

**The test.** `remove_a_restored_server` in [`halfway.rs`](../testing/sim/src/suites/histories/halfway.rs), with the planted bug `commands-read-no-age-marks`.

**The cost.** Such a read opens one more session with each server that has marks.
