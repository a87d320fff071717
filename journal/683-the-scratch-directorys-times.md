# 683. The scratch directory's times

The aims were the time of the local disk, and half that of a disk capped at 250 MB/s. **Polars and PostgreSQL meet the first, and only Ray meets the second.**

`scripts/scratch-bench` runs each program in a cgroup whose limit counts its cached files too, so the spilled bytes do reach the device. The runs took turns, and all answers were equal.
Two nodes on loopback shared the program's cores. No real network was tried.

| Program; limit; written | Disk, s | Capped, s | Scratch, s | Of the disk's | Of the capped one's |
|---|---|---|---|---|---|
| DuckDB 2.0.1; 768 MiB; 3.3 GiB | 9.4 (8.6 to 11.4) | 17.4 (16.3 to 18.4) | 13.3 (12.4 to 16.0) | **1.41** | **0.76** |
| Polars 2.2.0; 640 MiB; 0.5 GiB | 10.4 (9.3 to 12.8) | 9.7 (8.9 to 12.2) | 9.7 (9.4 to 12.0) | 0.94 | **1.01** |
| PostgreSQL 15; 256 MiB; 0.7 GiB | 14.2, 7.7, 10.5 | 12.5, 9.8, 11.9 | 9.8, 11.5, 9.0 | 0.94 | **0.83** |
| GNU sort; 256 MiB; 1.3 GiB | 7.0, 5.7, 6.3 | 8.7, 8.9, 8.8 | 7.9, 8.9, 7.6 | **1.25** | **0.90** |
| Ray 2.61.0; 1 GiB; 1.4 GiB | 4.5 | 13.5, 16.8 | 6.6, 5.5 | **1.48** | 0.49, 0.33 |

The first two rows are medians of eight or nine runs of a4ffe02b, on eight cores, [beside Spark](682-tpch-on-spark.md).
The others are of 24c1a698, on four cores of a machine whose load was about 200, and whose disk others used. That flatters us, above all in PostgreSQL's first run.
Ray has fewer runs, because it refused to spill to that disk once under 5% of it was free.

**A wrong guess:** we had thought that these jobs mostly wait for their disk. But four of them take 0.54 to 1.08 of the capped time even on the fast disk, so half was hardly within reach.

## Where the time goes

These are three runs of `dd` with 1 GiB, on the four cores. The first read of a series sometimes had only 0.4 GB/s.

| | Write and sync, s | Read, median GB/s | DuckDB on the busy machine, s |
|---|---|---|---|
| As shipped | 1.3 to 1.5 | 2.1 | 17.1, 17.7 |
| With extents | 1.3 to 1.4 | 3.0 | |
| With delayed allocation too | 0.5 to 0.6 | 3.2 | 16.1, 15.3 |
| As shipped, reading 1; 4; 16 MiB ahead, and not 2.5 | | 1.9; 2.6; 3.0 | |

So the pool takes 3 GB/s, and the narrowest place is ext4's allocation of each block during `write`. **We kept that.** Delaying it would gain DuckDB about a tenth.
But an allocation that fails after a kill [may leave a hole](610-a-scratch-directory.md#no-wrong-byte), which reads as zeros. The rest of DuckDB's gap is not explained.

More read-ahead was not kept either. A merge reads many files at once, and what it reads ahead counts against its limit.
