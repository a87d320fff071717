# Copies of a client's first message kept a node busy

**Who found it.** An independent reviewer of earlier fixes.

**How it showed.** A node may be unable to use netlink, as in some sandboxes. It then reads `/proc/net/tcp` to learn [who owns a tunnel](bug-relayed-handshake.md#three-ways-through-a-relay).
A stranger on a dead server's loopback port recorded one first message of a client, and sent copies of it to the node. Each copy cost the node 38 ms of its processor, beside 8,600 sockets, so a few dozen connections a second were enough to use up the thread that admits clients.
Such a node also refused a tunnel that reaches IPv4 through an IPv6 socket, as Java's do.

**The causes.** The node asked the kernel before it looked whether it had seen the message already. And the kernel lists such a socket in `/proc/net/tcp6`.

**The fix.** Before a proof, the node asks only once for each first message. For a copy it asks after the proof. It also looks in both tables.

**The tests.** `copies_of_a_first_message_make_the_node_ask_the_kernel_once` and `a_connection_of_an_ipv6_socket_is_found`, in `crates/node/src/admission`.

**The cost.** The node remembers up to 65,536 more nonces. Without netlink, each new first message still costs one look, whoever passes it on. The packaged service allows netlink.
