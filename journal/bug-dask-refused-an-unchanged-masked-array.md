# Dask took an unchanged masked array for other rows

**Who found it.** An independent test of the libraries.

**How it showed.** A program fetched the chunks of a persisted masked array while they were being rechunked. A server then lost its memory, and the job failed with "they gave other rows".

**The cause.** An array's digest was that of its pickle. A masked array works out its fill value at first use, and its pickle changes then.

**The fix.** A masked array's digest is that of its values and its whole mask, as a padded array's already was. We suspected the order in memory and the read-only flag too, but Dask copies each piece before it is pickled.

**The cost.** A masked chunk is copied and hashed once more. Other arrays are not affected.

**The test.** `test_a_masked_array_goes_by_its_values_and_its_mask`, which failed before.

**A further case,** which an independent test of the fix found. `np.ma.masked_all` leaves whatever was in memory under its mask, and those bytes were hashed. They now count as zeros, for one more copy of the chunk. `test_what_a_mask_hides_does_not_count` failed before.
