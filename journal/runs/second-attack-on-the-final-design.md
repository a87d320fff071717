# A second attack: old disks, damaged copies, knocks and leftovers

By a reviewer who wrote none of the code, from commit 4f484d40 on. It takes up what [the first attack](attack-on-the-final-design.md) doubted, or only read. All runs were simulated.

## What broke, and is fixed

Each fix has a planted bug, in [`overlaps.toml`](../../testing/planted/overlaps.toml) or [`comebacks.toml`](../../testing/planted/comebacks.toml).

| What a client saw | Failed | How | The fix |
|---|---|---|---|
| **An empty list, without an error.** | 30 of 36 | Wardens on old disks end each group that has no live share. Its servers may have been lost instead. A job that joined again made a new group. | If a loss could explain it, an empty group that is `PartlyLost` takes the name. |
| A list hid the loss of both copies. | 4 of 4 | One copy had a damaged head, and the other's server was lost. The survey took that head for a single part, and called the group mended. The next loss then passed for a first one, at any later time. | Such a part keeps its group exposed. |
| The same. | 8 of 16 | A repair had discarded that copy, and its server went before the leader's next check. This got round the first attack's seventh fix. | A survey of pairs commits the repair's mark first. |
| **A server that was back lent nothing, for as long as we waited.** | 3 of 48 | The client had lost over twelve servers for longer than its lease. One came back, and said that the seat was gone. The client then made no knock while a home was coming back, and that very server was the home. | A server that has answered is dialled as usual. |
| The same. | 5 more of 48 | One home had a session, but was too slow to lend. That stopped all knocks too. | Knocks pause for at most a lease. |

### The options for the first

| Option | Verdict |
|---|---|
| Let the group live on | It may have been closed. A member that slept through that could then seal parcels into the next job's list, as before [630](../630-a-close-outlasts-the-wardens-disks.md). Not built. |
| Make it bygone | Its name would be `PartlyLost` for the whole keep time, in spite of any close. Not built. |
| Give every such group an heir | It needs no new state, but every job that was closed since those disks would fail once. Not built. |
| **An heir only after a loss** | One flag for each unproven group. Any forgotten format, addition or removal counts as a loss. A close of the heir ends the matter. |

**A wrong guess.** We first paused the knocks for eight of the home's round trips. One run in 480 still took 5.4 s, since the slow home had been fenced, and its second session began the pause again.
The pause was meant for overloaded machines, and we have not measured the bound on one.

## The first attack's other doubts

- **A mover's old indexes** did no harm in 32 runs, which had old disks, two forgotten cold starts, a forgotten drain and silent servers. We did not check that any run adopted a map in mid-term, so this is weak evidence.
- **The late duplicate of a join** failed the oracle in 8 of 400 runs, and we traced one. The simulator delivers an answered request to wardens that have since restarted. Real connections end with their process, but a real join at that moment has the same effect.
  The job then has two groups, until the second is closed. In 600 runs of `groups/join-before-the-survey`, with and without a real join, no list lacked the parcel without saying so, and the first member kept it. The oracle is unchanged.

## What held

| Tried | Runs |
|---|---|
| A page is returned, or comes with an added or undrained server, six times in a run. One or two wardens write the board. A warden or the client is paused, stalled, cut or reset, and clocks drift. No `Empty` was false, and no page was late. | 200 |
| Of 20 servers, 4 to 20 go away, and one comes back. Before that comes a false alarm, an idle spell, or a home that cannot catch up. This is with the fixes, and without the open cases below. | 720 |
| A rival wants an errand's leftovers, beside an outage, a cut or a pause. | 64 |
| Storms of errands whose workers are preempted. They adopted 1,723 errands. | 200 |
| A slow seal in a drain, with its root on the draining server | 12 |
| Reads, frees and new leaders, beside a host that missed its index | 24 |
| Racks that change and change back after a survey | 24 |
| Two formats, a replacement or a new leader during a slow survey | 16 |
| Six other ways to put a lost server's number in the last copy's rack | 36 |
| Seals, lists, joins and empty disks before the close of an earlier pool's group | 24 |

The two fixes about reserved numbers were only read.

## What is still open

Each has a row in [the known issues](../../README.md#known-issues), and a test that is expected to fail.

| What happens | Why it is not fixed |
|---|---|
| The wardens' disks are older than a group, and all its servers are lost. Its job finds an empty group, with no warning. | Nothing is left that knows the name. Every new group would have to be `PartlyLost` for a week. |
| A leader is paused as it opens a group's first share, while the others start on old disks. It wakes, and its client seals a parcel. A joiner gets an empty group, until the next check finds the share within 10 s. | It needs a cold start and a survey before the client gives up on the old leader. That failed in 16 of 16 runs with an instant start and a pause of 0.9 s, and not in one with a pause of 2 s. A *dead* leader's late CAS only opens an empty share. A fence on each free place would end it. Asking the majority again after the CAS would not, because a client also finds an open share by itself. |
| A client that has lost over twelve servers, and is 40 ms away, needed 12 s to over 20 s to use one that was back. A slow home delays a near client by up to 5 s. | [650](../650-overload-costs-no-lease.md) chose brief knocks and their pause, to save leases. Knocks could last as long as the client's last handshakes. |
| When a client's homes and stand-ins all fall silent, it tries eight further servers a second. The last of 20 took up to 1.9 s. | More dials at once are what drowned the overloaded machines. |
