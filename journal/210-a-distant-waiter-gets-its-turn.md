# A distant waiter gets its turn

**Status:** adopted, in `crates/protocol/src/ring/wait_list.rs`, `ring/ticket.rs` and `client/driver/search.rs`. It amends 176.

## The problem

In an exhausted pool, a client that was 40 ms away starved beside near hungry clients. [A reviewer](207-an-attack-on-the-refill-policy.md) had shown that on real processes.
The script `distant_waiter` of the suite `turns` shows it too, in 16 of its 24 seeds (17eea58).

The wait list kept *a* batch for the distant client, but no particular batch. Near clients used the ring many times within one of its round trips, which defeated it in three ways.

1. The client drew its ticket by CAS, from a head that had moved.
2. When it did get a ticket, the batch lay behind the head for a round trip. A near client's sweep found the batch and took it.
3. After 112 ms without a departure, near clients took the waiter for dead and skipped it.

The third is the hard one. Nobody can tell a distant waiter from a dead one in less than that waiter's round trip, and promise 4 also bounds the delay that a dead waiter may cause.

## The options

| Design | Commit | Outcome |
|---|---|---|
| A giver hands a batch to a named waiter | on paper | It adds a state to the slot, and so to the proof of safety. |
| Everybody waits longer before a skip | on paper | Every dead waiter then costs half a second, and a return may already have lingered for as long. |
| A word holds the longest round trip on the list, and everybody always leaves the front's batch alone | 82a549f | Nobody starved in the script. But 16 of 3,000 seeds of `storms`, `pools` and `distances` had a late return. A dead waiter's round trip stayed in the word, and a batch was kept for waiters that were gone. |
| **A distant waiter adds its round trip to a word at each step, and the others yield only while that word moves** | fb34bc3 to 27242c9 | Chosen. A fleet with no distant waiter behaves as before. |

While a distant waiter is running, the first lane that has a batch keeps one. The waiter draws from that lane by FAA, which cannot lose a race. Sweeps leave batches alone for one round trip after such a draw.
A skip waits for up to 0.56 s in place of 0.11 s. A hungry client that loses a race now joins the list, even if the ring never looks empty.

## What it gives

10,000 fresh seeds of `turns` pass, of which about 1,000 have a waiter that is 15 to 200 ms away. On real processes, [a second reviewer](263-a-second-attack-on-the-refill-policy.md) measured a longest wait of 0.53 s at 40 ms, and 1.3 s at 120 ms.
Beyond about 225 ms a turn no longer covers the waiter's steps, so such a client is served only by chance.

## Wrong guesses

- We took a client's usual round trip for its distance. A pause inflates that figure, so a near client announced itself as distant and then died. Distance is now the shortest of several round trips (8b36082).
- We thought that a waiter knows whether it is first. The list counts departures from any place, so a near waiter often believes that it is first when it is not.
- At first a sweep yielded for a whole turn after *any* announcement. Two million seeds found about ten late returns, each behind a distant waiter that had stalled. Only a draw holds sweeps back now. A client also times a stalled list before it is hungry itself.
- Five more of those seeds were the checker's mistake. It remembered only a client's last pause after a confirmed return, and so forgot the pause that had covered a grab.

## What is still open

A caller that asks only once in 2 s or more is not remembered between its tries, and can starve. A caller that asks every 0.6 s may need three tries, which is over the limit of 1 s beside one other asker.
Remembering such callers for longer makes idle clients take pages that nobody wants.
