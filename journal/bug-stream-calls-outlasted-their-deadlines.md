# Calls on a stream took many times their deadline

**Found by** independent tests of the client libraries and of recorded histories.

| Symptom | Cause | Fix |
|---|---|---|
| With a timeout of 2 s, a read of ten local bytes took 13 to 30 s while another thread repeated an append to a full pool. | The stream's lock had no deadline and no turns. | Waiters queue after 10 ms, and give `Busy` at their deadlines. A write that can overflow keeps its place instead. |
| An append of 4 KiB, or a trim, took several deadlines beside a paused node. | Each chunk that was written behind got a new deadline, even after the stream had given the pool up. | A trim, a flush and an append of up to one chunk have one deadline. After a failure has sent one chunk to the overflow, the others follow without a wait. |
| One read in C took a deadline for each chunk. | The same. | In C, a read or an append of any length has one deadline, as the header says. |

**Left as it is.** In Rust and Python, a long read or append still has the deadline for each chunk, as their documents say. One deadline would make `read()` of a large stream fail for ever on a healthy pool. A read of local bytes still waits for the one append that is ahead of it.

**Cost.** A C program must now give a long call enough time.

**Tests.** `a_call_waits_for_another_threads_only_until_its_own_deadline` and `a_trim_gives_a_stuck_server_up_once_for_all_its_chunks`, in `crates/keelring/tests/client/stream.rs`.
