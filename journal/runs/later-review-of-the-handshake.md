# A later review of the handshake

An independent reviewer tried to break the latest fixes of the handshake, of admission and of foundings, and checked the tests that changed with them.

## The fixes

| The fix | What was tried | The verdict |
|---|---|---|
| [The pool file's `machines`](../bug-relayed-handshake.md#three-ways-through-a-relay) | `server remove`, `server add` and `key add`, and lists that are short, long, empty or malformed. The C and Python libraries use the same loader. | It holds. By reading, a new address that is written over an old one by hand keeps the old machine, and a relayed node may then refuse clients. The manual page now says what to do. |
| The owner of a tunnel | IPv6, a node without netlink, and a flood of copied first messages. The packaged unit was read, and allows netlink. | [Two faults, both fixed](../bug-replayed-hello-stalls-a-node.md). Both need a node without netlink. |
| A node always gives its age | By reading: slow relays, delayed messages, channels and reports. | It holds. A delay ages the connection as much as the node. A channel is not checked, but it names a session of the earlier run. Whoever held the port can get one report, which has counters and peers' addresses, but no session. |
| [A refused channel shortens the quarantine](../bug-six-doubts.md) | By reading. | It holds. Only a client with the key can cause it, and no quarantine gets shorter than 3 s by it. |
| [A second founding](../bug-founding-beside-a-healthy-server.md#another-machine-had-the-healthy-servers-number) | The case that was left open. | It is now fixed. |
| [Dask's joins of unlike categories](../bug-dask-join-of-unlike-categories.md) | About 600 joins of eight kinds of key, against pandas. | No row was wrong. One more error was found and fixed. |
| Planted bugs share one build | For each of the 559 bugs and rules that share a build, its choice was resolved in the shared source, and compared with the source that has that bug alone. | They are all the same, and so is the source without a bug. A run without a bug still comes first. So it is as strict as before. |

## The changed tests

| The test | The verdict |
|---|---|
| `found_a_smaller_pool` | It is stricter. The old one demanded a list beside a dead server, which was the wrong answer. A list beside a blank server must still succeed, and each variant keeps its 12 seeds. |
| The relays in `impostors.rs` | They are as strict. They start over only if the client sent no proof, and a timeout fails the test. |
| `Fixture::relayed_client` | It is as strict for the tests that use it, which are not about a node's start. `impostors.rs` dials young nodes through relays. |
| `relays.py` | Each test that went has an ordinary test in `impostors.rs`. The one that is left checks its own symptom. |
| `two_foundings.py` | It showed its symptom before the fix, and no longer does. A test in `strays.rs` has taken its place, which also checks a read, a close and a removed successor. |
| `ask_for_an_unknown_server` | It does pass only because its pool has no list of servers, and its comment now says so. `ask_for_an_unheard_of_server` checks a pool that has a list. |
