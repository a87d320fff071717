# A stranger kept a distant client from the wardens

**Found by** an independent test of the guards.

**How it showed.** A peer without the key opened 8,000 silent connections a second from a client's own address. That client was 200 ms away,
and could not join a group in 15 s. The same flood at a node's port did no harm.

**Cause.** The warden had copied half of the node's defence. It kept a handshake among the 1,024 strangers until the client's proof, which comes a
round trip after its first message. The flood turned that table over in 130 ms.

**Fix.** The node's two tables, its memory of nonces and its known sources are now one type, `Lobby`, and both listeners use it. A new first message
that was made with the key moves its handshake out of a stranger's reach.

**Cost.** Unfinished handshakes can take a quarter of a warden's files, in place of an eighth. The nonces take up to about 4 MB.

**Test.** `a_flood_from_its_own_address_displaces_no_distant_client` in crates/warden/tests/processes/strangers.rs holds the warden's challenge back until a whole
flood has passed, so it depends on no rate.
