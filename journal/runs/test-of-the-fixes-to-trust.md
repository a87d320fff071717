# A test of the fixes to the handshake and the operator's commands

An independent tester tried to break these fixes at commit a62d5415, with the real programs as separate processes on loopback.

## What it found

- **A user without the key could play a stopped server.** That user listened on the node's port, borrowed another node's proof, and forged the verdict, which had no signature. A warden then formatted the stranger's memory as that server. New clients read the stranger's bytes, and the real server's pages and parcels were lost. No relay or tunnel was needed.
- **A stranger between two tunnels could still name a new node.** By altering the verdict, it made a warden format that node in a stopped server's place.
- **`format` without `--force` still replaced a healthy server** whose place in the pool file had gone to a spare node. That needed the server to be paused, or to have changed its address since it joined.
- **The settings and the handshake had changed, but their version numbers had not.** After an upgrade from ea04bdd8, the pool had no limits, and no command failed.
- **Clocks still ordered drains.** In a pool of four, a drain and a `server add` could each succeed on a different half of the servers, and the earlier one won if its clock was ahead.
- **`limit --restore` unset a limit that another operator's file had restored.** Commit ea04bdd8 kept both.
- **A stranger in a relay's place could use up a node's files,** by keeping the connections whose handshakes it had passed on. Without the keep-alive, that kept direct clients out for some seconds.

A trial patch signed the verdict, raised both version numbers, and made `format` compare the node's place. The first three cases then held, and the older regions were refused.

## What held

The cases that had shown the fixed bugs held, and so did the four removed tests of known issues. A wrong `server confirm` still loses pages, as the guide now says.
Two clients kept their data through tunnels and relays that cut the stream into small pieces, while nodes were killed and paused, a server was added and the key was changed.
A `group end` that was killed at each of 28 points could be run again without a warden. NAT and RDMA were not tried.

## A second reader's verdict on the changed tests

| Change | Verdict |
|---|---|
| The relay helper in `impostors.rs` | It is as strict. A welcome that should not come still fails the test, and a good session must now also carry a verb. |
| The assertion in `naming.rs` | It is as strict. The next line still tells the three addresses apart, and `impostors.rs` checks that a write names the node. |
| The lengths of messages in two tests | They only follow the longer message. |
| The planted bug `limit-on-one-server` | It is the same bug, and is caught. |
| The planted bug `limit-on-half-of-the-servers` | It is **weaker**, because it now plants two bugs at once. The original edit alone survives the suite `foundings`. So does a reservation that needs no majority. A script should silence a server between a change's read and its write. |
| The removal of `settings.py` | It is sound. Both of its cases hold, and have successors. |
| The removal of `relays.py` | Its successors are as strict about posting verbs. But no test lets the stranger alter or forge the verdict, so the issue was not closed. |
| `an_unset_on_one_server_is_not_confirmed_and_yet_outlasts_the_outage` | It is as strict as the user's acceptance script, whose steps and final demand it keeps. |

Only one line of that acceptance script is wrong. It expects the exit code 0 from an unset that one server of two has stored. The tester repeated its first steps, stopped the warden and wiped that server, and the limit came back.
So that exit code would confirm a change that can be lost. The unchanged script now fails at that line, and its owner must be told. It holds if that line accepts the error.
