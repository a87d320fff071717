# `group end` advised a repeat that ended the next job's group

**Who found it.** An independent test of the operator's tools.

**How it showed.** With one server down, `group end nightly` failed and said to run it again later. The job started afresh under that name, and the repeat ended its new group.

**The cause.** The wardens had ended the group, and only its pages on the silent server were left. The error did not say so, and a repeat looks the name up afresh.

**The fix.** The error says that the group has ended for good, that the wardens free the rest, and what a repeat would do. The command still exits with 1, as `evict` does. An operator who repeats it anyway still ends the later group, since that looks just like an order to end that one.

**The cost.** None.

**The test.** The case `repeated_group_end_ends_the_next_group`.
