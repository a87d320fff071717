# Dask decoded and unpickled altered bytes

**Found by** an independent test of the connectors. After one flipped bit in a server, a shuffle gave a value that was never in its input.

**Cause.** Nothing checked a block. A parcel's own checksum is not enough, since whoever has the pool's key can write that too, and blocks of arrays are pickles.

**Fix.** A receipt has 128 bits of each block's SHA-256. A large manifest keeps those in the pool, so it has a digest of each output's entries, which travels only through Dask. A reader checks both before it decodes anything. A mismatch counts as a lost block, as the pool's own `CorruptError` does.

**Cost.** A reader hashes what it reads. The barrier needs 48 bytes for each pair of an input and an output, where it needed 16.

**Tests.** `dask_tests/test_digests.py` alters rows, pickles and the manifest before the pool seals them.
