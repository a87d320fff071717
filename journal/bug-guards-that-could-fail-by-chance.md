# Guards that could fail by chance

**Who found it.** A review of the cases in `testing/known-issues`, after [one had failed by chance](bug-guard-paused-its-client-too-early.md).

**How we looked.** We read every case that CI demands an outcome of. We ran the 57 cheap guards twice, 14 at a time on two cores, and nine short ones 15 times more. To find the fixed sleeps with little slack, we ran 34 of them with their sleeps halved.

**What showed.** `stream_read_reports_an_old_loss` slept for 20 s after a reboot, and then killed the other server. The wardens format a rebooted server after 17.1 to 18.2 s, so the slack was about 2 s. With the warden paused for the last 5 s, it failed twice of twice. It now waits for the format, and then gives the client 2.5 s to restore its copies, which is about what the client had before. With the same pause it held twice of twice.

**What we mended from reading alone.**

- `listed_pair_is_lost_without_an_error` killed its writer after 0.25 s, and could not be set up if no put had ended by then. That time now begins with the first put.
- `status_hides_pairs_that_share_a_rack` asked `doctor` for its usual warnings without having waited for the wardens to become voters.
- `clients/_pool.py` and `harness.py` could give two processes of one pool the same port, once in 10,000 pairs.

**Wrong guesses.**

- A job that exits just after its first put might not have met the wardens. All of 390 such jobs' groups ended in time.
- Six Spark outputs might all lie on one server. They were spread evenly in 24 shuffles of 24.
- A table might fill unevenly. The fullest had at least 408 free slots, where a guard needs 50.
- `pleading_client_keeps_its_pages_until_evicted` fails with half its sleep. But `doctor` names the clients after 9 to 11 s, and it waits for 14.

**What is left.**

- `late_write_after_a_reconnect` needs a write to last for over 0.7 s. It lasted for 1.3 to 1.7 s, so a machine that is twice as fast cannot set it up.
- `short_cut_costs_leases_in_a_large_pool` has 1 s in which to end its cut.
- `cut_from_the_whole_pool_costs_nothing` writes 128 MiB within 5 s. That took 0.4 s in one run, but timed out once beside 13 other cases.
