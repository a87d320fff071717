# A removed node that was only paused said that its successor's parcels were gone

**How it showed.** An independent reviewer paused a node, removed its server by force, and gave its number to a new one. A client that had been cut off, and then reached only the old node, was told that a live parcel of the new server was gone.

**The cause.** A reference named only a server's number. A paused node has no reason to doubt itself, so it answered for every parcel of that number.

**The fix.** A reference now has a 16-bit hash of the format of its root's server. A region's header has the hashes of the last 32 formats of its server, and a new format avoids them.

- A node speaks alone for its own format, and for those that it has replaced.
- For any other format, the client first asks the other servers. It needs the same proof as a restarted node: more than half of them as witnesses, or else all.
- A link has no format. If a linked part is missing, the client reads the settings of the server that has the link. Every member stores an addition before the new server lends a page.

An earlier attempt asked another server before every `Gone`. With one of two servers down, a freed parcel of the healthy server then gave `Busy`, which breaks promise 5.

**The tests.** The four scripts of [`successors.rs`](../testing/sim/src/suites/histories/successors.rs), each with a planted bug. The last demands `Gone` for earlier formats while all other servers are paused.

**The cost.** References have a new encoding, with six bytes for the length, and are still 32 bytes long. A missing linked part costs two more round trips.
A reference from before the pool was founded again gives `Busy` while too few servers answer, and so do the other reads of its batch that need the same server.
