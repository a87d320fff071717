# A distant witness passed for a silent one

**How it showed.** An independent tester restored a server's machine, and let in a client that was 300 ms away from the two other servers. That client got a page which another client held, or read a parcel that had been freed. Both other servers were up, and knew better.
The same tester's history check found that `connect` took eleven round trips, or 3.3 s from 300 ms away, which is more than that check allows.

**The cause.** A new session waited 250 ms for the [age marks](bug-restored-server-answered.md) of the other servers, however far away those were. And it asked for them only after it had read the settings.

**The fix.** A new client first lets its first attempt to reach each other server end, as `connect` does anyway. That tells it each server's distance, which it adds to the 250 ms, up to 600 ms. It asks for the marks while it reads the settings.

**The tests.** The seeds `DISTANT` of the suite `restores`, with the planted bugs `age-check-skips-a-first-attempt` and `age-check-ignores-distance`.
The script `silence_all_witnesses` demanded that a new client is served within 300 ms, which was the bug. It now demands that within 50 ms of the failed attempts, and keeps the 300 ms for a client that resumes.

**The cost.** Beside a silent or distant server, a new client joins the others only after that attempt, so `connect` takes a few more of their round trips. A client that resumes waits up to 850 ms for a distant server that has just fallen silent.

## Two more ways

An independent tester of that fix found two more ways, for a client that has lost all its sessions. After a cut of its own network, the client believed a failure from before the cut had healed, and did not wait at all.
After a pause, it allowed a witness one round trip, because it had not noticed yet that this session had ended.

Now only an attempt that began after the question counts as a failure, and every witness gets six round trips, within the same 600 ms. The seeds `RECONNECTED` test that, with the planted bugs `age-check-believes-an-old-failure` and `age-check-counts-on-a-session`.
The cost is that a client which resumes now waits the 250 ms for a server that has long been silent too. `silence_all_witnesses` allowed only 50 ms there, which demanded the first of these bugs.

## What is still open

A client may lose its sessions with all witnesses just as it meets the restored server, as it does in a long pause. From over about 100 ms away, it cannot open a new one within those 850 ms. It then uses the restored server until a witness answers.
We tried a wait of six round trips without that bound. Seed 114 of `parcels` then broke promise 5, because a distant witness that is paused looks just the same, and a healthy server's pages came back late.
Seed 2000000000 of `restores` shows the case.
On busy cores, an independent tester also saw it in 3 of 23 runs from 70 to 100 ms away. The wait may simply have run out there, but that was not traced.

`connect` still waits for its slowest server, for about ten of that server's round trips.
