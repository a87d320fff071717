# Only an error that reaches the user clears the notice of a lost lease

**Status:** adopted.

## The problem

Promise 1 says that a client which lost its lease is told before any further call on that server succeeds. The cache keeps one *notice* for each
lost lease, and whoever is given the error clears that notice. An outside attack stopped a client for 9 s, and both its next `put` and its next grab
succeeded. The `put` had been given the notice, had judged that the loss cost its own bytes nothing, and had tried again.

We then followed every path that clears the notice, and found five that could drop the error.

| Path | How the error was dropped |
|---|---|
| `put`, a parcel's writer, a stream's append | The retry loop went on after `LeaseLost`. |
| A stream's read ahead | Its result is thrown away if it fails. |
| A submitted transfer | The leases were checked at submission, and the transfer could then be dropped. |
| `keelring_queue_close` | It waited for each transfer, and discarded the result. The queue also took a result early if the transfer had already ended. |
| Python's `read_parcels_into` | Several threads could fail, and only one error was raised. |

## The options

These were compared on paper only.

| Option | Why it lost or won |
|---|---|
| The store looks at the notice, leaves it, and goes on with fresh pages | A `put` would succeed on that server before anybody is told, which breaks the promise as written. A program that only puts would never learn of its loss. |
| Whoever drops the error puts the notice back | In between, another thread's grab succeeds. |
| **Internal code never makes the user's error** | Chosen. |

A transfer now has an outcome that tells nobody: a server and a plain failure. Retry loops, reads ahead and discarded transfers see only that outcome.
Only the conversion to `Error` clears the notice, and each caller of that conversion returns the error at once. A grab clears the notice itself, so that
exactly one of many racing grabs is told. The store therefore ends its call on a grab's `LeaseLost`.

The cost is that an innocent append fails once. That would have destroyed a stream, so [a failed append is no longer final](145-one-store.md).

## Python's files

The same attack got wrong bytes from a Python file after a retry. `io.BufferedReader` drops what it has gathered when a raw read raises, and its position
has moved by then. The buffer is now in Rust, and each call goes back to its start if any step fails. `readlines` and `writelines` had the same fault, since
Python builds them from several calls, and they are now whole or nothing too. A `TextIOWrapper` that a program puts on top has its own buffer, which we cannot mend.

## The tests

The simulator's checker counts a loss as reported only when the store returns it, and catches the planted bug `store-hides-a-lost-lease`. The read ahead, the
queue and Python's files are in code that the simulator does not run, because they own real buffers. Each has a test on real memory nodes.
