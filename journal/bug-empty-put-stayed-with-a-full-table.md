# Empty puts failed beside an empty server

An independent test of the core found it. In a pool of two with one full table, 54 of 200 empty puts gave `TableFull`, and no put of one byte did.

**Cause.** A put turns from a full table by taking its pages elsewhere. An empty parcel has no pages, so the seal draws its server at random. The put gave up when it drew the same server twice.

**Fix.** The seal of an empty parcel remembers the servers that have had no slot or no place, and tries the others. It takes a seat beyond the client's homes if it must. It gives the refusal once no server that lends and answers is left, or at the deadline.

**Cost.** In a pool whose tables are all full, an empty put tries every server before it fails, and the library repeats that once.

**A mistake.** The first version took its own last refusal for a server's, and looped for ever once all tables were full. The new scene and `parcels/deep-ring` both showed that.

**Test.** `seals/empty-beside-a-full-table` catches `empty-put-stays-with-a-full-table`. It has three servers, so no test reaches the step beyond the homes.
