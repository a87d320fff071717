# DataFusion's flush failed a query on an old notice

**Found by** an independent test of the connectors.

**Symptom.** One server had been replaced. Later another paused for 1.5 s, and a query failed with "the lease on server 0 was lost", although none of its bytes was.

**Cause.** A stream keeps off a server whose lost lease nobody has been told of, until no other server will do. The call that then needs that server gets the notice. The adapter repeated each such call, except `flush`.

**Fix.** `flush` is repeated too. It costs nothing.

**Test.** `flush_ignores_the_notice_of_a_lease_that_the_file_never_used`, in the adapter's `tests/overflow.rs`. Three earlier forms of it passed without the fix. The client must hold a page on the replaced server, the other server must fall silent, and the write must be too short to wait for an earlier chunk.
