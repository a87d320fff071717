# The lab left overloaded clients out of its share of misses

**Who found it.** A count by machine, in [the runs at full size](1160-where-the-time-goes.md).

**How it showed.** A merged run reported 0.92% missed where the truth was 4.6%.

**The cause.** The merge took any freeze of a machine that lasted over a second for a pause, and left the clients of a paused machine out. But a machine that is short of processors freezes too, and those were the machines that missed. A record that broke off counted as a kill in the same way.

**The fix.** Only a fault that was injected or declared now takes a client out of the figures. The report gives those clients' share of all grabs as `struck_share`.

**What is left.** A freeze or a silence that nobody has declared still excuses lateness in the check of the promises. The report lists each as `machine_pause_inferred` or `machine_cut_inferred`. The grabs that a machine would have made after its record broke off are not counted.

**The tests.** `a_frozen_machines_misses_count_unless_its_pause_was_declared` freezes one of two machines.
