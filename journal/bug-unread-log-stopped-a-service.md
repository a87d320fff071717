# A log that nobody read stopped a node or a warden

**Found by** an independent test of reported faults. With standard error on a full pipe, one stray request stopped a node, and one reclaim stopped a warden. The wheel's command hung likewise if it was started with standard error closed.

**Cause.** The thread that logged also wrote. Python, unlike a Rust program, leaves a closed descriptor's number free, and a socket took it.

**Fix.** The command and the C library put lines in one queue of 1 MiB, which a thread of its own writes. Further lines are dropped and counted. A service waits at most a second for its first line on standard output, since a supervisor may restart it on the same full pipe. An exit waits as long for the queue, and for its error, which an independent test of the first fix found still blocking. The wheel's command opens `/dev/null` on closed standard descriptors.

We considered `tracing-appender`. Its thread does not come back in a forked child, and it flushes only when a guard is dropped, which `exit` does not do.

At first every process kept its thread. The main job, with 640 processes of 48 workers, then ran into a `kernel.pid_max` of 32,768. A client's thread now runs only while lines wait.

**Cost.** One more thread in each command. SIGKILL or an abort can lose the last lines. A Rust client's logger belongs to its program, and can still block.

**Tests.** `crates/cli/tests/commands/unread_logs.rs`, and the last test of `integrations/python/tests/test_command.py`.
