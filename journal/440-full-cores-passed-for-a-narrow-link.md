# 440. Full cores passed for a narrow link, and a silent server kept the turn

## The problem

[The independent check at full size](runs/full-shape-without-witnesses.md) failed with `not_serving`. One of eight clients that were cut off from two servers got nothing in 97 of 152 runs of grabs, although the other two servers had pages.

The two violations were windows of a second, 0.18 s apart, with 97 and 83 empty runs. That fits one total stop which ended about 1.6 s after the first cut, and full service afterwards. It does not fit a client that is merely short of pages.
A session with a silent server ends a second after its first unanswered list, and that list leaves up to 0.45 s after the cut.

## The cause

On a link of under 660 kbit/s, [a client's sessions take turns](bug-narrow-link-to-several-servers.md). A session that had the turn when its server fell silent kept it until the session ended. The other sessions made no transaction meanwhile.

Loopback is no such link, but on full cores it passed for one. Two lists of a few KiB in a row had only to be 15 to 50 ms late, after one commit that was 50 ms late.
With a tenth of that check on two cores, a log showed seven turns in a minute, on links that had just been measured at 1.5 to 5 Mbit/s.

**We did not trace the failing run itself.** The tenth did not fail in two runs. The simulator shows the same symptom from this cause.

## The options

The scene `fleets/cut-off` gives one busy client random delays of 6 to 400 ms for 3 s, and then silences two of its four servers for 2.5 s. A run fails if over 1% of the grabs miss in any second, from 0.5 s after the overload.
The figures are failures among 75 overloaded seeds, with an overload that ends at the cuts, and one that ends 0.2 s after them.

| Remedy | At the cuts | 0.2 s after |
|---|---|---|
| None | 7 | 14 |
| 1. A link crawls only if its allowance has fallen that far too | not run | 3 |
| 2. A session waits only until all that is on the link has had time to cross | not run | 7 |
| 1 and 2 | 1 | 0 |
| **1, 2, and no link crawls within 2 s of carrying 16 KiB at 5 Mbit/s** | 0 | 0 |

With delays of up to 800 ms, 6 of 75 still fail. Lists from the overload are then on their way for longer than the half second, and we did not trace those seeds [until later](550-the-full-check-and-a-flood-of-returns.md#the-simulated-cuts).

The second remedy also serves links that really crawl. In `fleets/silent-turn`, a return beside a silent server takes 0.2 s in place of 1.04 s. A fixed bound on the wait had [cost leases](bug-narrow-link-to-several-servers.md#returns-wait-for-a-turn).

On paper we also considered an empty probe just ahead of each long list, since the gap between their replies shows the link's rate whatever the queues. One lost packet delivers both together, and would make a narrow link seem wide.

## Wrong guesses

- We first paused the client at random, and then its nodes. Neither showed the fault. A pause seldom catches a long list on its way, and a paused node delays the empty lists as much, which then counts as distance.
- We suspected the bound of 8,192 pages on a transaction, since the client was asking for 180,000 pages a second. That would not have ended all at once.
