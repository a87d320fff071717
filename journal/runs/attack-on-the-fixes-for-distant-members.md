# An attack on the fixes for distant members

An independent tester tried to break the fixes of commit f5fb4d4d, and then repeated some cases on 62fb26dd. Every node, warden and client was a process of its own, behind a relay that added delay. "Before" means ea04bdd8. The causes below were read from the code, and not traced. The machine was busy throughout.

## The cases that first showed the bugs

The cases of [repeated outages](../bug-outages-ended-a-distant-members-group.md), [many groups](../bug-many-groups-expired-under-a-member.md) and [the distant searcher](../bug-distant-searcher-freed-nothing.md) held, except as listed below.
The searcher's case sometimes counted parcel slots that stayed in use for 35 s. It did so with near clients, and with a warden, too. No sealed page was late in eight turns that counted only pages.

The case of [the crowd](../bug-crowd-kept-its-stopped-waiters.md) needs the full size, and was not repeated. Three runs of 30 s in an exhausted pool were clean, and so were three older cases about waiters.

## What broke

1. **A distant member lost groups that it had kept before.** At a round trip of 0.5 s, one restart cost over 600 of 1,000 groups, and one pause of 0.35 s cost most of 4,000. So did a link of 1 Mbit/s with 1,500 groups and no fault.
   A late reply makes a link seem narrow. The member then renews about 85 groups a second, and the later ones expire before they get a longer keep time. The survivors kept a time of up to four minutes, although 4 s was asked for. The case of the pause still failed on 62fb26dd.
2. **A node that stuttered still cost a distant holder its lease and its group,** if it ran so briefly that every scan was slow. Near holders kept theirs. On 62fb26dd, six runs of six held.
3. **Repeated pauses or resets still ended a distant member's group if the only watchers were brief clients.** A new watcher takes the node's uptime for time without an outage. The case of the resets still failed on 62fb26dd.
4. **A near client did not always search if 40 others were 0.4 s away.** In five turns of eight, a dead sealer's pages took over 16 s. Only clients that watch the last seat can search.
5. **On 62fb26dd, a dead client was not reclaimed after the server had become 0.55 or 0.7 s slow for everybody.** Its pages were still missing after 120 s. Before, they took 46 and 63 s. Each scan is compared with the quickest ever, so each is a stall.

## A second reading of changed tests

| Change | Verdict |
|---|---|
| The guarded runs of `garbage` leave write serials alone. | The reason is sound, but the test is less strict. Seeds 100100440, 100100568 and 100200316 failed only because a client refused the server after damage that no checksum guards. But damaged serials are no longer checked for two holders. And about 73% of the scribbles on that part now do nothing, when they could go to the client infos. A test as strict would keep the damage, and excuse only the refusal that follows it. |
| `LIKELY_SEED` tries one seed first. | As strict. The seed must be one of the usual ones, the whole suite follows if it passes, and the run without a planted bug uses no such seed. |
| The planted bug `passer-by-puts-off-a-skip` has a new text. | As strict. Both texts make any departure begin a turn again. Seed 156 of `turns` caught it. |
| The suite `operators` limits its steps. | As strict. It can only turn an endless run into a failure. |
| Commits a5e06041, f27ac20b and 78fab85d add scripts for planted bugs that had survived. | As strict. They add seeds after the usual ones, and loosen no check. They were read, and not run. |
| Seed 1116 of `groups` moved when a fix was undone. | Justified. Its script is unchanged as seed 2000000103, which fails as expected and is a known issue in the README. Seed 1116 now tests the loss that the undone fix had caused. CI no longer demands the old behaviour. |
