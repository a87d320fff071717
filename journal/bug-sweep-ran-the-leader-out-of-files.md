# A rack's return ran the leader out of files

**Found by** an independent test of [the faster repairs](1430-where-a-repairs-time-goes.md), before they were released.

**How it showed.** Twelve of 25 servers came back after their 120,000 pairs had been repaired. The leader then reached its limit of 379 files, which is what the manual asks for. Before that change it had used 135. No call failed.

**The cause.** The leader frees the replaced parts on all servers at once, and each server now got up to 32 copiers, each with a session of its own. Nothing bounded their sum.

**The fix.** The servers share the 32 copiers in proportion to their parts, and each has at least one. A drain of one server is as fast as before.

**The test.** `rack_return_runs_the_leader_out_of_files`.
