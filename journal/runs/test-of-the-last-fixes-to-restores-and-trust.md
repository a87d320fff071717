# A test of the last fixes to restores, handshakes and drains

An independent tester ran the programs of 688eb8f1 as separate processes, and built nothing. Some cases ran on 588eab7e too.

## One new bug

At both commits, a client could use a restored server although every witness was up and had the mark.
Its network came back, and the handshakes that were under way were lost. It was then paused five times for 0.55 s, which is too short for a lapse.
An attempt to connect leaves most of a pause out of its time limit, but [the check's 2 s](../bug-check-outran-the-backoff.md#a-long-attempt-counted-for-nothing) included the pauses. So an attempt that was lost before the question counted as a failure after it.

The client read a freed parcel, or got about 500 of another client's 512 pages, in 9 of 9 runs with such pauses, and in 3 of 5 with pauses of 0.62 s.
07dc52e9 held in 10 of 10 runs. Without the pauses, or with one long pause, the client held too.
The same pauses did no harm at either commit if an old session with a witness was lost, and not a handshake.

## What held

- **The first cases of the earlier finds.** These were a return ahead of the check, a restarted witness, a close before the check, a repeated and a late close of a group, and 100 to 250 groups on a narrow link.
  They were also an upgrade, which is now refused, drains by a fast clock, the limits of two files, strangers that forge a verdict, formats of a moved or paused server, and the confirmation of a replaced region.
- **Drains without clocks.** 378 random commands drained a server or called that off, in pools of three to five, with clocks a minute apart and with servers paused or killed. Each of the 76 rounds that ended in a confirmed command had that command in force once a warden had run.
  Without a warden, `status` shows a server that has missed its own drain as `up`. In the one such case that was tried, a new client got no page there.
- **Refused handshakes.** A pool file with another key still fails `connect`, also beside a paused or stopped server. So do two swapped addresses. One server with another key does not.

## A second reading of changed tests

These were read, and not run.

- **`Trouble::Queue`** now delays only commits of 32 KiB or more. The upper bound, which is the test's purpose, is as strict: without the bound on a flight, a prompt small commit would earn one of over 96 KiB.
  The lower bound is weaker. It no longer shows that a client reaches 32 KiB when all its commits wait, and since first refills became small that is not always so. The unit test in `lease/flight.rs` still fixes the floor of a flight.
- **`a_restore_names_the_limits_of_another_file_and_unsets_none`** is as strict. It keeps the old test's last assertion, and also demands the failure, its advice, and both limits in between.
- **`killed-undrain-beats-a-later-drain`** still plants a stamp from the clock, and the script that catches it is unchanged. It now stamps drains too, which makes it a somewhat broader bug.
- **`wait_for_witnesses`** is stricter than at 62fb26dd. Stopped servers alone, or slowness that has passed, no longer excuse 2 s, and the excuse runs from the question. It is looser only in that a removed server is no witness, which is right.
  Its last arm, from 6f5e69ad, excuses six round trips of a silent server, as the code and the README do. That is nothing for a server that was never slow, and less than 62fb26dd excused.
