# A node's short lives added up against a distant client

**Who found it.** The simulator, [when it began to run whole wardens](770-the-simulator-runs-whole-wardens.md).

**How it showed.** A client was 400 ms from its server, and reached no warden. The node kept restarting after 1.2 s, so the client could never resume its seat. It lost its pages.

**Cause.** The warden added the node's lives together. It could not tell that client from a near one that had died, whose pages `leases/short-lives` demands back in time.

**Fix.** A client that is 50 ms away or more puts its round trip into its seat's [note](bug-renewing-client-lost-a-lease.md). A warden reads the notes when it meets a new run of the node. Silence then ends the lease only once the node has run for twelve such round trips. A FIN counts as before.

Counting no short life at all would have kept every dead machine's pages for as long as a node restarts.

**What is left.** A client that becomes distant just as the restarts begin [looks like a dead one](bug-restarts-evict-a-distant-client.md#why-a-reclaim-must-wait), unless it reaches the wardens or another of its servers.

**Cost.** One CAS when a distant client joins or its distance changes, and one more READ in a warden's first scan after a restart. A distant machine that has died keeps its pages until the node has one life of that length.

**Tests.** The guard `distant_client_loses_its_pages_on_a_restarting_node`, and the scene `pleas/distant-in-restarts` with the planted bug `client-hides-its-distance`.
