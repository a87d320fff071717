# A test of the second fixes for groups

An independent tester ran commit 07dc52e9 as separate processes, behind relays that delay and narrow their links. Commit ea04bdd8 was the control. The machine was busy, and most cases that held were run once.

## The cases that first showed the bugs

| Bug | Result |
|---|---|
| [Many groups](../bug-many-groups-expired-under-a-member.md) | From 1,000 to 9,000 groups held at 0.5 s, also with restarts and pauses, and 6,000 held on 1 Mbit/s. On 125 kbit/s, 700 groups were still lost in one of four runs, and so were 400 at 0.3 s. |
| [Outages and a distant member](../bug-outages-ended-a-distant-members-group.md) | Brief watchers and a stuttering node cost nothing. On a server that had become slow, a dead client was reclaimed in 42 and 59 s. |
| [A distant searcher](../bug-distant-searcher-freed-nothing.md) | In eight timed turns, the pages were back within about 2 s of the dead client's seat. That seat took up to 21 s, probably because all its watchers were distant, which is a documented limit. |
| [A brief pause](../bug-brief-pause-ended-a-group.md) | Both cases held. |
| [Trains of pauses](../bug-trains-of-pauses.md) | Runs that are longer than a round trip held. Shorter ones still cost the lease and the group, even with pauses of only 0.8 s at a distance of 0.3 s. |

The fix for [slow scans](../bug-slow-scans-passed-for-a-busy-link.md) was only read. No busy loop was seen, since an idle member of 4,000 groups used about 1% of a core.

## Two faults that the older commit does not have

The causes come from reading the code, and the remedies were not built.

1. **A member on a link of 125 kbit/s lost all its groups, and sometimes its lease.** Twenty groups were enough if it also put and got parcels (three of three runs), and a hundred if it was idle and 0.5 s away (two of two).
   A slow READ passes for a pause, so each renewal begins with up to 512 guessing CASes, which fill the link. The first list needs a small limit, and the repeats need one that follows the link.
2. **A warden on a narrow link ended no group while it aged many others.** With 2,000 idle groups on 1 Mbit/s, an expired group was still there after 150 s. The older commit had its page back in 42 s.
   The warden takes the time of its own CASes for an outage, and forgets which entries it has cleared. It could put the ageing off while an entry is overdue.
   If 2,000 groups expire together on that link, neither commit ended the one that was watched within 80 s.

## A second reading of two changes to the simulator

**Damaged write serials in `garbage`.** The suite damages those words again, and a poisoning is excused only after such damage. That is right, and stricter than sparing the words.
But the poisoning sets `rolled_back`, which also excuses two holders of a page and a read of what was never written. No memory has gone back, so those checks should stay on.
A flag of its own, which excuses only the refusal, the lost leases and the repair, would be as strict as the original test. Nothing was run for this.

**`behind_until`.** This is sound. A real TCP node says that it is behind for 0.5 s after any pause of over 0.25 s, which is what the script sets. The real system also held with pauses of 0.98 s and runs of 30 ms.
Other scripts do not get the node's word after a pause. That is harder for a living client, but lets a dead one be reclaimed up to half a second sooner than on a real node.
