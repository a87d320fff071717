# A failed write revokes its channel, and the session goes on

**Status:** adopted, in 3a70b33 for TCP. The rule is the third in `crates/verbs/src/channel.rs`.

## The problem

A write that reaches its deadline may still have bytes in the network. Its caller may then write the page again, or return it.
The late bytes must land on neither the new contents nor the next holder's.

The old path ended the whole session, and the node ends a session before it greets that session's successor. That was
tolerable while a write failed only after a second of silence. With a deadline on each transfer, one impatient thread
would break every sibling's transfer, and close the validity window for every grab.

## The options

These options were compared on paper, and the table has no measured figure.

| Option | Cost | Verdict |
|---|---|---|
| End the session. | Every timeout is a small outage. | Allowed at first, as a fallback for a transport. See below. |
| The driver revokes the channel with a round trip, and gives and writes wait for that. | A worker must wake the background thread, and the whole server waits meanwhile. | Not built. |
| Each request carries an epoch, and a failure raises it. | Siblings' writes are refused too and must be repeated, so frequent timeouts could starve them. | Not built. |
| Each other connection sends a REVOKE in front of its next request. | 32 bytes, no round trip and no wake-up. The node keeps one word for each of 64 slots. | **Chosen.** |

The node checks the revocation before each system call that touches the region, so a WRITE that stalls half-way lands no
further byte. Since a dropped channel is harmless, repeating a list on a new channel is safe too. That is why a reset channel fails nothing,
and why one job's deadline does not fail the jobs that shared its list.

## What the simulator found

The suite `transfers` stalls workers just before and after they post, and delays their channels.

    keelring-lab sim --suite transfers --seeds 6000

- **The fallback broke promise 2.** We had let the simulated RDMA transport end its session in place of revoking. A client whose writes
  kept timing out then had a new session every second. When that client was the only
  watcher, its failure detector had to start over each time, and a dead client's pages stayed lost for over 12 s. Both real transports can revoke a single channel. So the contract no longer allows the
  fallback, the conformance case requires the session to survive, and the simulator models that.
- **Two late returns that had nothing to do with transfers.** A taker backed off while it crossed a run of holes, which the sweep now
  counts over all lanes. And with `Policy::reuse`, reusing some returned pages cancelled the give of older ones that were already due.

Three planted bugs try the rules: `transfer-outside-window`, `transfer-outlives-lease` and `close-overtakes-write`. The last survived at
first. We had stalled workers only before their post, and a closed session sends nothing. It takes a WRITE that is already in the network,
with its worker stalled so that nobody revokes it.
