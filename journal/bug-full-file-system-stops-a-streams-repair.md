# One full file system held up a stream's repair

**Found by** an independent test of the clients. One of four servers had a full file system, and another died. The repair crawled at 4 MiB/s, and a second loss after 70 s took the stream.

**Cause.** `NoSpace` ended a chunk's write, and the keeper then skipped all such chunks until its next pass. Appends and puts failed in the same way, although other servers had room.

**Fix.** `Store::recover` keeps the call off that server until every other has had its turn. A second `NoSpace` from the same server is final. That covers repairs, moves, appends and puts.

**Cost.** A chunk that tries the full server loses a write and a channel there. A write that has nowhere else to go is tried twice.

**Test.** `appends_and_repairs_go_to_the_servers_that_have_memory`, with the planted bug `full-file-system-ends-a-write`.
