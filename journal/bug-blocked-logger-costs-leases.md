# A Rust program's blocked logger cost it its leases

**Found** among the known issues. The command and the C library already had a queue before standard error, but a program's own logger had none.

**Cause.** The thread that renews the leases called the logger itself.

**Fix.** The client formats its records, and puts them in the process's [queue](../crates/verbs/src/log_queue.rs). That queue's thread calls the logger, and runs only while something waits.

**Cost.** Records arrive a moment later, on the thread `keelring-log`. Beyond 512 KiB they are dropped and counted. The process's exit waits up to 1 s for them.

**RDMA.** Four records of that transport at first still went straight to the logger. So the queue moved down into `keelring-verbs`, and no other way to log is left there. No test provokes those four, but `a_client_logs_only_through_its_queue` finds any direct use of the logger in the client's crates.

**Test.** `a_blocked_logger_costs_no_page_and_no_record`, with the planted bug `client-waits-for-the-logger`.
`a_close_whose_last_reply_is_lost_reports_no_lost_lease` knew its client's records by their thread. It has moved to a process in which no other client runs meanwhile, with the same assertion.
