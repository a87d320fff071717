# No large parcel moved to a plain ring

**Found by** an independent test of the operator's tools. With `format --plain`, no drain ended and no copy was restored once 16 MiB had to move.

**Cause.** A porter asked one visit for all batches of a load. With one page a batch, that work list was too long.

**Fix.** It asks for no more batches than one commit moves, as a client does.

**Test.** `a_large_parcel_moves_to_a_plain_ring`, with the planted bug `porter-takes-all-at-once`.
