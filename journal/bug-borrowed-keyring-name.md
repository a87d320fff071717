# A retired key's session lived on under another client's name

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** Somebody with the old key overheard the name of a client's keyring, and opened a session under that name. The session outlived the key.

**The cause.** When a keyring proved the new key, the node moved every session of that name to the new key. The name travels in clear.

**The fix.** Each connection has its own credential, and carries a mark: an HMAC of its handshake under a secret that the client has for that key.
A client that proves a newer key discloses that secret, sealed under the newer key. The node moves only the connections whose marks the secret has made.
A mark covers the node's nonce, so a copy is useless. Binding the name to the peer's address was tried first, but an address can be shared.

**The test.** `a_session_under_another_clients_name_ends_with_its_own_key` in `crates/node/tests/node/impostors.rs`. It also checks that the real client keeps its session through two changes of the key.

**The cost.** The client's proof has 64 more bytes, as part of wire version 4. A handshake with the old key that ends after its process has shown the new key rests on the old key
until the process shows the new one again, which `keelring key retire` asks it to do.
