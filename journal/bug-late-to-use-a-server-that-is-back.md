# A cut-off client was late to use a server that was back

**Who found it.** [A second attack on the final design](runs/second-attack-on-the-final-design.md#what-is-still-open) and [a campaign of seeds](690-a-million-seeds.md), both in the simulator.

**How it showed.** A client that had lost over twelve servers needed up to 20 s to use one that answered again, where promise 5 allows 1 s. When all came back, it could take a seat on nearly every one.

**The causes and the fixes.** The first three came with [the knocks](650-overload-costs-no-lease.md), which keep an overloaded machine from drowning in its own dials. Deleting the knocks would double the SYNs of a cut-off client, so they stay.

| Cause | Fix | Scene |
|---|---|---|
| A knock ended after 0.2 s, even in the middle of a handshake. | Only an unanswered knock ends, and the transport says which that is. An answered one ends when nothing needs the server. | `homes/cut-off`, which now allows 3 s from 100 ms away, in place of 300 s |
| Knocks came every 0.8 s, which leaves a distant client no time for its round trips. | The period is shorter by 18 round trips. | `homes/distant-comeback` |
| No knock was made while a home was coming back, however slowly. | That rule is deleted. Four homes that answer end the knocks anyway. | `homes/comeback-beside-a-slow-home` |
| Further servers were tried only as earlier dials failed, which is eight a second. | After 0.7 s without any server, 32 more get a knock. | `homes/early-comeback` |
| A distant taker tried each unfilled slot four times, and a fenced client paused before its new session. | Neither waits any more. | `homes/distant-comeback` |
| The outage counted as time in which the first lender had given nothing, so the client at once borrowed from as many again as it had been dialling. | That time counts from a lender's first answer. | `homes/early-return` |

A server that had just reported a lost lease used to be exempt from the knocks. Without the pause, no run needs that, not even `homes/comeback-without-a-lease`, so the exemption is deleted too. Each new rule has a planted bug in `testing/planted/delays.toml`.

**The cost.** A distant client that is cut off sends up to four SYNs a second to each server, as all did before the knocks. A first stall of over 0.7 s costs up to 32 further SYNs in each 0.8 s. The overloaded machine of entry 650 was not run again.

## What is still open

A client whose lease has ended needs about 19 round trips from its SYN to a page, and SYNs are 0.25 s apart. From 40 ms away, one run of 400 once took 1.01 s, so the scene that must pass has 33 ms. Today all 192 runs pass from 40 ms and from 45 ms, and one from 60 ms takes 1.16 s. That is the open case `distant_client_comes_back_late`.

For 30 s after a false alarm, a client suspects its own machine, and knocks only once its sessions have failed. More dials are what cost leases there. In a pool of over 40 servers, the knocks reach the rest at eight a second.
