# A test of eight fixes to the operator's tools, at e1170141

An independent tester ran the unchanged programs of commit e1170141 as separate processes over TCP. The tester first reran the cases that had shown each bug, and then looked for ways around each fix. All of the first cases now hold. Four new ones do not. Each of those went away when its trigger was left out. RDMA was not tried.

## What was found

| What happens | The cause |
|---|---|
| A node without `--server` refuses its own user's tunnel, if that tunnel's listener is bound to the device `lo`. Commit b976c560 accepts it. | The node now looks up the tunnel's accepted socket, and its question to the kernel names no interface. The kernel finds that socket if the question names interface 1. |
| Only server 0 has a killed `remove --force`, and its node starts once on a blank region. `server add` calls the drain off. When server 0 is back on its own region, the pages and parcels that clients have written since are lost. | The undrain waits for a silent server, but takes a blank one for an answer. |
| The pool is founded again from a file that has an earlier machine as its added server 2. `server add` with the latest file then overwrites the healthy server 2 in that file. A client with that file gets an empty list, and `Gone` for a parcel on the healthy server. | The file keeps an entry only if the founding has never heard of its number. Here the founding knows the number, but not the machine. |
| A dead server and a new node are both behind the operator's tunnels. A stranger on the dead node's port passes a handshake from the one tunnel into the other, gets a session on the new node, and names it. | The node checks only the first hop and the last. |

## The verdicts

Every fix was both read and run.

| Fix | Verdict | What else was run |
|---|---|---|
| [A paused node denied its successor's parcels](../bug-paused-node-denied-its-successors-parcels.md) | It holds. | Reads and frees through the old node gave only errors, in pools of two to four, also for parcels on two servers. |
| [One copy was confirmed](../bug-one-copy-was-confirmed.md) | It holds for limits and drains. Evictions were only read. | A forced removal that only one server has stored still exits with 0. A wipe of that server undid it, and a parcel that was gone came back. The promises list that limit. |
| [The commands believed a restored server](../bug-commands-believed-a-restored-server.md) | It holds. | `audit --repair`, `doctor`, `format` and `server confirm` refuse the server too. No healthy server was refused after 372 commands under load, while nodes were killed and paused. |
| [A key was retired while a client was away](../bug-key-retired-while-a-client-was-away.md) | It holds. | Eight retirements failed for 40 s beside a client with the old key whose link kept breaking. A retirement still succeeds beside clients that are 300 ms away, or that come and go. |
| [An undrain beside a hidden removal](../bug-undrain-beside-a-hidden-removal.md) | It is incomplete. | See the second find. |
| [An addition took a healthy server's number](../bug-addition-took-a-healthy-servers-number.md) | It is incomplete. | See the third find. |
| [Half a command was enough to vouch](../bug-half-a-command-was-enough-to-vouch.md) | It holds for formats. Its rule for reserved numbers was only read, and run in the simulator. | A format was killed at sixteen points, in pools of two to four. |
| [A stranger in front of a tunnel](../bug-relayed-handshake.md) | It stops a stranger who is the first hop, but is incomplete, and has caused a new bug. | See the first and the last find. |

Seventeen random walks of calls, commands and faults, and two runs of random killed commands, found nothing more.

## Why a forced removal seemed to stay refused

An earlier tester saw `remove --force` refused after all faults had healed. That was the tester's script. After healing, it ran the drain through a wrapper that kills the command and then stops another node. In two of the three runs, a lending server was therefore down again. In the third, the last other server had restarted, and the command rightly asked for `server confirm`. Without that wrapper, all three runs finish.

## The tests that were changed since b976c560

| Test | Verdict |
|---|---|
| The commands in `changing.rs` and `removed_server.rs` that now expect "in force but not saved" | They are as strict. Each demands that very message, and keeps its later checks. |
| `evict_does_not_say_that_the_pages_of_a_silent_server_are_back` | It is as strict. It has a third server, and its holder still has pages on every server. |
| `a_warden_catches_restarted_nodes_up_once_it_can_prove_that_they_are_members` | It is as strict as the new word allows, which keeps only a part of the node's incarnation. |
| `impostors.rs`, and the node's tests of naming and listening | They are as strict. They only follow the longer message and the new field. |
| The suite `foundings` | It is as strict. Its old seeds run the same scripts, and the new seeds come after them. |
| The planted bug `warden-believes-one-witness` | It is the same bug, and is still caught. |
| The known issues `removed_nodes.py` and `settings.py` | Their old tests now pass, so it was right to delete the one and to narrow the other. |
| The known issue `relays.py` | Its stranger was the node's own user, so it needed replacing. The new test is skipped unless it runs as root. The last find shows that a form of this issue is still open. |

The twelve new planted bugs of these fixes are caught too. `addition-takes-an-unheard-of-number` is caught by a panic, and not by its script's own check. The other changes to `testing/known-issues` belong to other fixes, and were not judged.

## What was not pursued

A format lends at once if the other servers have no record of the server's earlier format. By reading, two killed formats in a row could therefore still leave the others vouching for the earlier region.
