# Every Python object owns its value through one guarded handle

**Status:** adopted, in `integrations/python/src/handle.rs`.

## The problem

Rust's ownership rules keep a page from being used after its return, and a client from closing under a call. Python has
no such rules. Any thread may close any object at any time, the garbage collector drops objects in any order, and
`multiprocessing` forks without being asked. Other Rust libraries with Python bindings have had reports of hangs after a
fork (Lance 3640, delta-rs 2744, OpenDAL 5330). A binding that solves these problems class by class will miss a case.

## The choice

One type, `Handle<T>`, holds every native value. It compares the process id, releases the GIL, and only then takes a
read-write lock. Closing takes the value out under that lock. In a forked child the handle raises, and leaks its value.

The options below were weighed on paper, and only the chosen ones were built.

| Question | Rejected | Chosen, and why |
|---|---|---|
| How is a fork noticed? | The library's own check ([73](73-a-forked-child-is-refused.md)), which comes after the binding's lock. A thread that the child lacks may hold that lock. | `getpid` before the lock. One system call is little beside a call from Python. |
| Which buffers are accepted? | PyO3's `PyBuffer<u8>`, which refuses arrays of floats and Arrow's buffers. A cast through `memoryview`, which refuses `datetime64` arrays. | A plain request for bytes, as a file's `write` makes. It takes a few lines of `unsafe`. |
| What is a page in Python? | An object for each 4 KiB, of which a gigabyte needs 262,144. | One `Pages` object for each grab, addressed as a run of bytes. |
| Is a stream one file, opened for appending and reading? | In that mode a write ignores the position. `zipfile` seeks back to patch its headers, so `numpy.savez` would write a broken archive without any error. | A writer that cannot seek, and separate readers that can. |
| What does the end of `with group:` do? | Close the group, as for a file. One worker's exception would then destroy the whole job's data. | Leave the group. `close` must be called by name. |
| What does `client.close()` do about open streams? | Nothing, so that the client would really close only when the last stream is collected. | It closes them first, so every page is back when it returns. |
| Does the library's log reach `logging`? | The background thread would need the GIL. A thread that keeps the GIL for 4 s would then cost the client its lease. | No. A test keeps the GIL for 6 s, and the lease survives. |
| Where does `LocalPool` run? | In child processes, which needs the `keelring` program in the wheel. | On threads. The regions are unlinked at once, so a killed notebook leaves no memory behind. |

The wheel has 2.3 MB. It is built for the stable ABI of CPython 3.11, and its example also ran on 3.12 and 3.13.

## What went wrong

One new test waited for the audit to show no held pages after a writer was killed, and waited in vain. The test's own
client was connected meanwhile, and an audit counts a live client's reserve as held. The test now connects its reader after that wait.
