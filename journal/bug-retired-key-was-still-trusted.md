# A retired key was still trusted

**Found by** an independent test of the guards. A warden whose file had both keys let the retired key close a group, while `key status` passed. A running client wrote to a node that had only the retired key, long after its own file had lost that key.

**Cause.** `key status` asked only who lacked the new key. A client read its file only if it was asked or refused, and nobody refuses a client that has both keys.

**Fix.** A client reads its file each second while it has an old key. A handshake already shows whether its sender has two keys, so a node that has retired one now reports the processes that still have it. With a file that has no old key, `key status` fails for those, for a node that has both, and for a warden or a lease's holder that cannot be heard. The wire is unchanged.

We considered committing the retired key's hash, so that every warden refuses it. That would not have covered the clients.

**What no fix can cover.** The command [cannot tell a paused client from one that has exited](bug-key-retired-while-a-client-was-away.md). Nor can the client protect itself. It wakes with both keys in its file, and meets a node that has only the old one. That is just what it meets if the node has yet to get the new key, and then it must go on. Whoever has the retired key can also forge any map or warden that the client could ask. So `key status` and `key retire` say whom they have not seen.

**Cost.** `key status` takes 0.6 s longer, and fails while a listed warden is down. During a change, each client starts a short thread every second.

**Tests.** `a_running_client_drops_a_retired_key_without_being_asked` and its two neighbours in `crates/cli/tests/commands/changing.rs`.
