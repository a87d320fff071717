# A writer, or a put in a large pool, got a false `TableFull`

**Found by** a review of [the fix for puts](bug-full-table-beside-empty-servers.md). In a pool of twelve servers with 96 slots, the 17th put failed. A writer failed beside two empty servers.

**Causes.** A put turned only to its client's other homes, and a client looks for more only when their rings run dry. A writer learnt of a full table from its seal, which by then had given the pages back.

**Fix.** A put goes on to the servers that its client has never used. It treats `TooManyGroups` in the same way.
A writer asks its servers for their free slots before it seals, and copies its bytes away from one that has too few.

**Cost.** The seal of a writer of over 1 MiB takes one more round trip, and reads a table that can hardly grow. In one run each, such a seal took 0.77 ms with a growing table and 1.66 ms with a fixed one, against 0.52 ms before. If every table is full, a put is written to each server before it fails.

**What is left.** A writer still fails if others take the last slots between its look and its seal, or if its server has no place for its group. `Group::seal` promises that no byte moves, so it fails too. These errors name a server that is in fact full.

**Tests.** `no_writer_fails_at_a_full_table_while_another_has_room` and `no_put_fails_at_full_tables_while_an_unused_server_has_room`. Each catches a planted bug.
