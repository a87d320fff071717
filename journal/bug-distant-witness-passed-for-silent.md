# A distant witness passed for a silent one

**Outcome.** The age marks and their witnesses have since been deleted, with their tests and what was open here about restores. [Decision 310](310-ask-the-hypervisor.md) says why.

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

## No timer until a witness has answered

**How it showed.** An independent tester of those fixes paused a client for 3 s, and got two holders from 70 ms away on busy cores. A link that became slower during the pause did the same from any distance.

**The cause.** The wait was still a timer. It allowed 250 ms and six round trips, and at most 850 ms. A client needs one round trip to find that its session has ended, up to 75 ms of backoff, five round trips to open another, and one to ask.
From 70 ms away that left about 100 ms for every delay on a busy machine, and from about 110 ms it left nothing.
That sum is from the code. The tester's scene, run again on busy cores, failed in 3 of 4 runs from 140 and 300 ms, but in none of 6 from 70 and 95 ms. With the fix, it held in all 10.

**The fix.** A server now counts as silent only when an attempt to reach it has failed, and that attempt began after the question. The transports give up only after a second without a byte, which is what the promises call an outage.
A timer remains only for a server that the client can do without, because [a witness has answered](../docs/protocol.md#a-restored-machine-is-refused). That timer no longer has a bound, and does not count the client's own pauses.

Two more holes showed on the way. The fix's author found the first by reading, and the simulator found the second.

- A client that was paused in the middle of a check used the marks from before that pause. The check now begins again.
- A client that came back wrote its late mark over the only evidence, and then read it. It now reads each mark that it replaces in the same list, while it has a check to make.

**The tests.** The seeds `SLOW` of `restores`, with the planted bugs `age-check-times-every-witness-out`, `age-check-outlives-a-lapse` and `age-mark-wipes-the-evidence`.
`silence_all_witnesses` demanded that a client resumes within 300 ms while every witness is silent, which no client can do and hear a slow one. It now allows 2.2 s.

**The cost.** [Grabs can be late beside two silent servers, or in a pool of two.](bug-slow-witness-delays-a-return.md#what-is-still-open)

## What is still open

The remaining timer can run out on a server that has just become far slower than it last was. That matters only if no server that has answered has the mark, because the mark's writer did not reach it or it has lost its memory.
The client then uses the restored server until the slow one answers. Seed 2000000000 of `restores` shows the case.

Until its first reply, such a server looks just like one that has been cut off. Promise 5 makes the others keep serving then, and a client that wakes has 100 ms for that.
Without the timer, one dead server would stop each client for up to 2 s after every pause and every broken session.

We tried two ways to close this.

- Without the timer, `wake_beside_a_silent_server` failed in 10 seeds, and 2 of the 500 usual seeds of `pools` had a late return. That breaks promise 5.
- A witness that has no mark at all of the server can be kept from starting the timer. Seed 2000000000 then passes, and so do the usual seeds of `pools` and `restores`. But that does nothing for a witness that the mark's writer did not reach.
  And beside a witness that was just formatted, one silent server would stop a client for 2 s, against promise 5. So we left it out.

`connect` still waits for its slowest server, for about ten of that server's round trips. We had put six of those down to the marks. But without them it still takes 6.0 s at a round trip of 0.6 s, so this alone is still open.
