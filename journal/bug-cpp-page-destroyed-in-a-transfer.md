# A C++ page that was destroyed during a submitted transfer was never returned

**How it showed.** A reader of the header saw that `~Page` ignores `KEELRING_IN_USE`. A test confirmed that such a page stayed with its client until the client closed.

**The cause.** A page cannot be returned before the completion of its transfer has been collected, and the destructor tried only once.

**The fix.** The header keeps such pages in a list, and returns them when a `Queue` collects completions or is destroyed. Waiting in the destructor lost, because the same thread may be the one that collects.

A reviewer found that each such destructor tried every page of the list again, so destroying 10,000 pages took 3.9 s. It now tries only its own page, and they take 5 ms.

**The test** is `crates/ffi/tests/owners.cpp`, which `scripts/c-example` runs.

**The cost.** `Queue::complete` loads one more pointer. In a process that has ever had such a page, it also takes a lock.
