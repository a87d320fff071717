# Each change of leader stretches a keep time

**This is open.** An audit of the checkers found that plays allow a whole second keep time under failing leaders.

**How it shows.** When only the measured time without a leader was excused, 35 of 448 seeds of four plays were late.

**The cause.** A leader commits the time that has passed every 0.9 s, and its successor knows nothing of the rest. So each change can add about a second. That errs on the side of keeping data. We tried no fix.

**The test** is `groups/expiry-under-failing-leaders`, which is expected to fail. The other plays keep their allowance.
