# A hunt for flaky tests

`scripts/test` failed on a quiet, fresh machine, in a test that had always passed on the busy machine where it was written.
This page records the cause, and a search for other such tests outside `testing/lab`.

## The method

Each test program was built once and run many times, with all of its tests in parallel. It was also run on two cores with `taskset`.
The machine had 32 cores, and other work kept its load average between 40 and 800. The loops therefore ran under `nice -n -8`, so that a test
would be nearly as fast as on a quiet machine. That mattered, because the first failure below needs a *fast* machine.
The tests that use real processes were also read for races. A run that failed was kept and explained, and never repeated to get a pass.

## What was found

| Test | Rate | Cause | Fix |
|---|---|---|---|
| `bad_input::a_region_that_came_up_blank` | 7 of 46 | The test was wrong. It killed a node, restarted it blank, formatted it, and then demanded `LeaseLost` from the very next grab. An idle client learns of an outage from its next renewal, up to 450 ms later. When the commands took less than that, the client handed out a page of its reserve. One run showed a page at 390 ms and `LeaseLost` at 440 ms. | d1370c1. The test now grabs every 50 ms. Each page must belong to the lost lease, and must be asked for within the second that promise 5 allows. The first refusal must be `LeaseLost`, and must name that lease. |
| `exhaustion::a_full_file_system_fails_the_write_and_the_node_serves_on` | 3 of 46 | The node was wrong. On a full file system it frees space for metadata from a ballast file. It freed the whole length of a WRITE, even if some of that range had memory already. The contents of pages could take the excess, and until they did, `keelring doctor` found 4 KiB of room and only warned. | 10b30e6. The node frees one page at a time, and does not report space that is passing from the ballast to metadata. The test now provokes the case, and failed 2 of 3 runs without the fix. |
| `stale_client::it_was_restored_from_a_snapshot`, in `testing/lab` | 1 of 1 | The test forged a lease word that the client's own unanswered renewal could equal. | d0350a6. |
| Tests that install a package | by reading | Two tests of one program can run `apt-get update` at once, and apt does not wait for that lock. Only a machine without the packages would show this. | ada888b. `scripts/apt-install` takes a lock, and the step `unit` installs the packages before any test starts. |
| The tests of the Rust and C libraries that stop a node | by reading | All nodes listened on 127.0.0.1, so another test could be given a stopped node's port. | ada888b. Each node has a loopback address of its own. |
| `setting_up::up_serves_until_ctrl_c_and_leaves_nothing` | by reading | It read a child's command line from `/proc`, which is empty for a moment during `exec`. | It waits until every child has a command line. |

The page that the first client hands out harms nobody. Its write fails, because its session died with the node. No other client can have that page yet,
because a client waits for a whole validity window before it serves the pages of a node that has just started.

Two guesses were wrong. A forked child can inherit the socket with which `free_address` probes a port, but a node already retries a port that is in use.
And no check needs the history or the tags of the repository, or a package that it does not install.
