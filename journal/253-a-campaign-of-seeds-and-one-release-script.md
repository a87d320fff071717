# A campaign of seeds, and one script for the release

## Ten million seeds

A seed takes from 2 ms (`removals`) to 7.6 s (`crowds`) of processor time, in a release build without link-time optimisation. Equal shares would cost 490 ms a seed.
[`scripts/campaign`](../scripts/campaign) lists each suite's cost and share. It gives most seeds to the suites with random faults, and a seed then costs 22 to 23 ms,
or about 63 core-hours for ten million. `crash-points` and `handovers` have a fixed number of runs, so their seeds are not counted as fresh.

A seed that never ends must be named. A watchdog thread in `keelring-lab sim` could name a loop, but could not stop it, and an abort would lose the report (on paper only).
So the script runs the seeds in child processes, under limits on time and memory, and repeats a batch that died seed by seed.
A stand-in for the simulator that looped, slept and aborted at three seeds had all three named.

The simulator's profile is flat: about 15% is `malloc` and `free`, 9% is `memmove`, and the largest function, the audit, has 4 to 10%. We changed nothing.
Another memory allocator was not tried, because the same program measures the clients' memory.

## The release

Four steps of `scripts/test` already built the four kinds of file. A fifth step that built them all again would have repeated the longest builds.
So each of those steps now runs one part of `scripts/release`, and a file enters `dist/` only after its tests. Two trials are new.
The command is installed from the crates' archives, and a new project runs the README's example against it. The wheel is run in an environment that has nothing else.

## What the first seeds found

Three of the first 50,000 seeds (`reboots` 2000942, and `operators` 2000881 and 2001529, at e2d3d41) had a client claim a batch 25 to 30 ms after it began a confirmed return.
The return called off further draws, but a ticket that was already drawn was still claimed. The checker hid that in all other runs, because it allowed any claim for 20 ms.

A longer allowance would have kept the defect. Now no claim is posted once the takes are called off. The ticket is kept briefly for a new grab, and otherwise leaves a skipped batch, as a crash would.
The checker has no allowance in time any more: a claim must have been posted before the call began. The planted bug is `drawn-ticket-outlives-confirming`.
