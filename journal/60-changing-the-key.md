# The key changes in two steps, and no session breaks

**Status:** adopted, in `crates/verbs/src/handshake/mod.rs`, `crates/node/src/admission/credentials.rs` and `crates/keelring/src/runtime/keys.rs`. A process now also [shows that the sessions are its own](bug-borrowed-keyring-name.md).

## The problem

Changing the key meant restarting every node and client, which cost every client its pages. The options were compared on paper.

## How many steps

If a client offers one key, a change takes three rounds of copying the file: accept the new key, use it, and drop the old one.
Here a client offers both of its keys in its first message, and the node picks the newest that it has too. Any two neighbouring
versions of the file then share a key, so two rounds suffice.

## Sessions that rest on the old key

A key is changed because it may have leaked, so a thief's open session must end when the old key does.

| Option | Cost |
|---|---|
| Leave old sessions alone | The thief stays in. |
| End every old session, and let clients resume | Every client has writes in doubt, and one that lacks the new file loses its pages with no warning. |
| **A process proves its new key on a side connection, for all of its sessions** | Chosen. Nothing is interrupted, and each node knows who still needs the old key, so `key retire` can refuse and name them. |

## When a client reads its file

| Option | Cost |
|---|---|
| The background thread polls it | A file system that hangs would stop the renewals. |
| A thread of its own polls it | One more thread for each client. I had nearly built this, until I counted: 640 clients of 48 workers on one machine already come close to Linux's default of 32,768 process ids. |
| **A short-lived thread, when the settings ask for it or a node refuses the key** | Chosen. The settings carry only a counter, never a key. |

The simulator has no handshake, so the key is tested with real processes only: by `the_key_changes_without_breaking_a_session_and_the_old_one_stops_working`,
and under load by the fault `new_key`.
