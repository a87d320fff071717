# A server that was removed by force went on confirming puts

**Found by** an independent test of the documented limits. A job was cut off with one server, and `remove --force` succeeded. All the job's later puts were confirmed and lost.

**Cause.** The command took silence for death. A client beside that server cannot tell its removal from an outage of the others.

**Fix.** `--force` alone needs proof: a node that answers from the machine and path of the server's last format, and shows an unusable region. Otherwise the operator must stop the node and say so with `--stopped`, or call `admin::remove_stopped_server`. A false statement still loses those puts.

These were considered and not built:

- A refused connection as proof. A firewall or a relay refuses too.
- Any node at the server's address as proof. A spare can get the name while the old node keeps its sessions.
- A stamp that expires unless the leader renews it. One outage would then stop the healthy servers of a small pool without a leader (journal 380).

A machine is known by its `/etc/machine-id`, or else by its host name. So a clone with both the same identity and the same path passes for the original.

**Cost.** Scripts that remove a dead machine need the new flag.

**Test.** `force_alone_removes_a_server_only_if_its_own_node_shows_the_loss`, with the planted bug `silent-node-counts-as-stopped`.
