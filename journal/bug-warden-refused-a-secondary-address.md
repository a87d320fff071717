# A warden refused to start at its machine's secondary address

**Who found it.** A review of what the code assumes of Linux.

**How it showed.** A warden whose listed address was the second of its subnet said that it was none of the pool's. By reading, a node on RDMA took any server's address for its own under `ip_nonlocal_bind`.

**The cause.** The warden connected a UDP socket to the address, and expected that as the source. For IPv4, Linux chooses the subnet's primary address. The node only tried to bind the address.

**The fix.** One function serves all three places. For IPv4 it binds the address and then connects to it, which fails for a foreign source even under `ip_nonlocal_bind`. For IPv6 the earlier test was right.

**The cost.** None.

**The tests.** The case `warden_refuses_a_secondary_address`, which also lists a foreign address under `ip_nonlocal_bind`. No test has run the node's side under that setting.
