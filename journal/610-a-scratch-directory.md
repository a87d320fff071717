# 610. A scratch directory

## The problem

DuckDB, Polars, PostgreSQL, GNU sort and Ray all spill to a directory, and none of them could use the pool.

## The form

Two prototypes were timed at 325c1a76, in seconds. "Dropped" files were continually flushed and dropped from the cache.

| | Disk | FUSE with direct I/O | ext4 on a loop device on one FUSE file | The same, dropped |
|---|---|---|---|---|
| GNU sort | 5.1 | 53 | 5.2 | 7.3 |
| PostgreSQL | 6.2 | 25 | 6.8 | 10.5 |
| DuckDB | 7.4 | 14.9 | 9.4 | 18.4 |

We built the loop device, on `fuser`, which needs no system library. The kernel supplies names, caching and read-ahead, and `discard` returns pages.

## No wrong byte

The kernel forgets a block whose writeback has failed, and programs that spill seldom call `fsync`. So the later read must fail.

- **Failing only the write** would let that read give the block's earlier bytes.
- **Marking only those blocks as bad** would keep other files, but ext4 would go on with damaged metadata. It was not built.
- **Failing everything from the first error on** was chosen. A pool that is full for 10 s then costs every file, so the default size is below the pool's free space.

ext4 also reads an unwritten extent or a hole as zeros, without asking the device, and a failed writeback may leave either. A killed command cannot shut ext4 down first. So the file system has no extents and no delayed allocation, which costs `fallocate`.

**A wrong guess:** we expected the test of a kill to read zeros with both turned back on. On Linux 7.3 it still read `EIO`, also from a preallocated file. So no test shows that this precaution is needed. It stays because no other kernel was tried. Its cost in time was not measured.

## No hang

A process that waits for its own FUSE server outlasts a kill, and keeps the device open. So `mkfs.ext4`, `mount` and `umount` run as other programs.
The last process of a container unmounts as it exits, so the command holds its namespace open until FUSE has closed. Both hangs are reasoned, and were not provoked. A test kills such a last process.

FUSE is mounted on the directory itself, beneath ext4. That marks the pair as ours for the next start, with no file of state. The loop device detaches itself.

In a trial, 20 kills fell in the first 0.2 s of a start, and 15 kills and 5 stops fell among three threads that wrote, evicted and read at random.
There were 6,887 right reads, no wrong one, and 20,165 errors, all `EIO`. Every next start worked, and no mount or loop device was left.

## Times

These are rough. The build was the `dev` profile. Two memory nodes on loopback and the program shared three cores of a machine whose load was up to 118 on 32 cores.
The input was 539 MiB of random lines. Sort had `-S 64M`, and DuckDB 2.0.1 numbered the sorted rows within 200 MB. The runs took turns, and all answers were equal. Seconds:

| | Disk | Scratch | Disk, dropped | Scratch, dropped |
|---|---|---|---|---|
| GNU sort | 5.3, 6.3, 7.5 | 7.5, 7.2, 7.1 | 6.8, 7.4 | 8.0, 6.8 |
| DuckDB | 5.9, 3.9 | 6.6, 6.0 | 10.9, 9.7 | 15.3, 13.1 |

A limit of 150 s cut the third round short. Unless they were dropped, the files never reached the pool. Dropped, sort wrote 540 MiB there, and DuckDB 3.1 GiB.

**Not timed:** a release build, a real limit on memory, a disk capped at 250 MB/s, a real network, Polars, PostgreSQL and Ray. The machine refused `PR_SET_IO_FLUSHER`, so the command has only run without it.
