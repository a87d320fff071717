# A stranger on a relay's port held a node's files

**Who found it.** An independent tester of the handshake, who also found that [a stranger could play a server](bug-stranger-played-a-server.md). The two further ways below were found by reading the node's code.

**How it showed.** The tester took the port of a stopped relay in front of a `--relayed` node, passed handshakes on, and kept the node's ends. The stranger could post nothing in those sessions, but each took a file.
With `--no-keep-alive` they stayed, and kept direct clients out for seconds, until the node ended every session. No page was lost.

**The cause.** The node took a proved handshake to mean that a client was at the other end, for as long as the connection was open. Through a relay that does not follow. There were two further ways, which the keep-alive did not close:

- A client on which the stranger hangs up dials again after 50 ms, and a replaced session kept its files for up to a second.
- A stranger could pass only the first messages on. Those were new and had a good tag, so they gave way to nobody for 5 s.

**The fix.** It is in [`relayed.rs`](../crates/node/src/tcp/relayed.rs), and concerns only connections that are not direct.

- A session that has had no request 3 s after its welcome ends.
- A session and its channels are closed at once when the same client begins another. So a stranger has one session for each client.
- A session is *silent* if its client has acknowledged no token of the last 3 s. A request that the stranger has saved up carries an old token, so it does not help. Silent sessions end when a client has no file, before the node counts a shortage. They also end if they have over an eighth of the node's files.
- When the node has no file for the next connection, a relayed handshake gives way, as [one with an old first message](bug-strangers-filled-a-busy-node.md) does.

Giving relayed sessions the keep-alive in any case would have been simpler. But a paused client would then lose its session, and on a node that promises no keep-alive a broken session can block slots for 30 s.

**The tests.** Five tests in [`intruders.rs`](../crates/cli/tests/commands/intruders.rs), whose names have "relay", fail without the fix.

**The cost.** Without the keep-alive, a relayed client that is paused for 3 s loses its session if the node is short of files, and must resume. On a node that has no free file, relayed handshakes displace each other, and their clients dial again.
While a connection waits for such a file, the node says that it is behind, so failure detectors count time slowly.
A stranger who carries a client's session can hold channels of that session, as the client itself could. All channels together get at most half of the files.

## Sessions that were not silent yet

[Another independent tester](runs/test-of-the-last-edge-fixes.md) showed that the fix only narrows the hole. Each command and each `connect` is a new client, and a session gives way only after 3 s.
So the stranger held a file for each client that has dialled it in the last 3 s, even if that client has ended. That broke the promise in [SECURITY.md](../SECURITY.md) that a peer without the key cannot use up a node's files.

Eight loops of `keelring status` gave the stranger about 600 files. On a node with only 128, direct commands failed, and the node ended every session once. No page was lost. With 1,024 files, or behind an honest relay, nothing failed.

The node now ends the relayed session that it has heard from least recently whenever a client has no file. We had feared for healthy clients in a real shortage, but sixty honest relayed holders on a node with 64 files all kept their pages, since they resume.
TLS would not have helped, because a stranger can pass an encrypted handshake on just as well. The test is `fresh_relayed_sessions_give_way_too_and_the_stalest_goes_first`.
