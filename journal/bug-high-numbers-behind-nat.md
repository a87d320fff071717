# Servers from number 255 on admitted nobody behind NAT

**Who found it.** An independent test of a pool of 257 servers.

**How it showed.** `keelring format` failed, because the relayed nodes of servers 255 and 256 did not know themselves as those servers.

**Cause.** A handshake has one byte for the server's number, in which 255 means none. A relayed node goes by that number.

**Fix.** No level may change the first message. But a node ignores the hash of the machine in a message that has no number. So a number from 255 on now takes the ten high bits of that hash. An older node treats such a message as before.

**What is left.** A node on loopback that was told no number learns only a low one from its clients. With a high one, it goes by the tunnel's address, or needs `--server`.

**Cost.** Two machines that have had one high number are told apart by 22 bits instead of 32.

**Tests.** The guard `relayed_server_255_refuses_everybody`, and `a_relayed_node_of_any_number_answers_only_to_that_number_and_to_its_machine`.
