# Beside a drain, no repair or other drain counted as ended

**Who found it.** An independent test of the core. 80dc559a has it too.

**How it showed.** Intact groups became `PartlyLost` in two ways, and lists failed beside one silent server.

1. A drain had pairs left to move. Another server was lost and repaired, and a minute later the draining one was lost.
2. Two servers were drained, one slowly. The other had been empty for 20 s when it rebooted.

**The causes.** A group with any job was unsettled, even if that was only a drain's move. And the mover repeated its rounds until the last job of all was done. Only then did it survey again, or look for emptied servers.

**The fix.** A pair that only waits for its drain counts as whole. The mover looks for emptied servers after each round, and takes its next step after 8 s of rounds, or after ten times as long as its survey took.

**The cost.** A long drain or repair now pauses for a survey, which takes at most a tenth of its time, and for one renewal's length. Each round also reads the tables of the draining servers. Those are counts from the code, and nothing was timed.

**Tests.** `repairs/beside-a-waiting-drain`, `repairs/beside-a-long-drain` and `repairs/emptied-beside-a-long-drain` catch two planted bugs. The tester's scripts are the guards `waiting_drain_keeps_a_repair_open` and `emptied_server_is_lost_beside_another_drain`.
