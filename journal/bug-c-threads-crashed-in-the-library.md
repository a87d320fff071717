# Three kinds of C thread crashed in the library

**Found by** an independent test of the clients.

| What ended the process | Cause | Fix |
|---|---|---|
| Floating-point traps, as solvers set them | The background thread inherited them, and divides by a demand of zero. | That thread resets its environment. Guarding the one division would have left the next. |
| A stack of 128 KiB | `connect` built the tables of 1,024 servers on the caller's stack. | A brief thread builds them. |
| `pthread_cancel` in a read | `catch_unwind` caught glibc's forced unwind. | Each call puts cancellation off, except one page's grab or return, which has no cancellation point. |

**Cost.** A thread's start in each `connect`, and two calls of `pthread_setcancelstate` in most others. Neither was timed.

**Tests.** `crates/ffi/tests/calls/threads.rs`.
