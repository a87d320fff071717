# Hungry clients take turns on a wait list

**Status:** adopted, in `crates/protocol/src/client/policy/`. It amends 43 and 48.

## The problem

When the pool was exhausted, a client that returned pages took them back before anybody else could. Beside 630 idle clients, a newcomer got nothing for 5 s while others returned 100,000 pages.
Seven impossible grabs shut out a small one. [The check for starvation](155-check-for-starvation.md) showed both.

The cause was that no client knew of another's hunger. Each backed off by the size of the whole fleet, although nearly all of that fleet was idle.

## The options

We compared these on paper, and built only the last.

| Option | Why not |
|---|---|
| Shorter back-offs, and chance | It gives no bound. A returner sees its own give first, and wins nearly every race. |
| One flag in the ring that says "somebody is hungry" | It stops reuse, but the hungry clients still race, and each must poll as if all 640 were hungry. |
| A giver hands a batch to a named waiter | It adds a state to the slot, and so to the proof of safety and to the reclaim. |
| **Two counters, as in a ticket lock** | Chosen. The counters travel in the READ that every round trip already has. They only advise, so any value is safe. |

The difference between the counters is the number of waiters. That number replaces the size of the fleet in the back-off, so one hungry client polls quickly, and a crowd polls slowly.

## What the simulator found

The simulator found each of these within 1,500 seeds.

- A client that had been served left the list and joined again in one step, and never saw itself off the list. It then left and joined for ever, and could not skip a dead waiter.
- A waiter that was not at its turn kept an expired finding of a sweep, which kept it from ever sweeping again.
- A batch that only a sweep can find is invisible to the front of the list. Its finder now takes it.
- A newcomer behind a hundred dead waiters slept through the moment at which it could have skipped them.
- The changed timing exposed an older hole. After an outage, a node that admitted four connections a second let a warden in. Only clients reported their absence, so a failure detector took that gap for the end of the queue,
  and evicted live clients. A warden now reports its absence too.

## What is still open

Both of these have since been fixed, in decisions [210](210-a-distant-waiter-gets-its-turn.md) and [211](211-a-timer-starts-the-refill.md).

- **A client that is 40 ms or more away can starve beside near hungry clients.** [A reviewer](207-an-attack-on-the-refill-policy.md) reproduced that on real processes. Its ticket is a CAS on a head that has moved, while the batch that is left for it wanders between lanes.
- Seed 2327 of `parcels` finds a late return at a30cf41. The prompt server is dry, and of two slow servers the client asks only the one with the deeper ring, whose refill takes 840 ms.

## The confirmed return

For a second after a confirmed return begins, its client takes nothing from the ring, unless a worker starts a grab. One word in the cache holds that time, and the next grab clears it.
The rule has two corners in which it conflicts with the rest of the contract.

- **A grab that was already waiting does not end the pause.** That grab can wait a second longer, although the ring has pages. We follow the rule to the letter, and the checker counts that grab as asking only from the end of the pause.
- **A few pages can enter a deep ring only by a merge**, if the reserve cannot top them up. A merge takes one batch and gives it straight back. A ring of bounded size cannot accept single pages for ever without that, so the checker allows it.
  A client that dies within those round trips leaves that batch to promise 2. At Tidewell's size the batch can have the client's own confirmed pages only if it has just confirmed over five million pages to one server.
