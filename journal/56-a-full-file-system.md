# A full file system fails one write

**Status:** adopted, in `crates/node/src/region/space.rs`.

## The problem

A region is a sparse file. At f0d1979 a node whose file system was too small started, passed `doctor`, and died of
SIGBUS when a page fault could not be served. It died again after each restart.

## Options

They were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| Allocate the whole region at the start | Sparse regions must stay: they let one machine stand in for a terabyte pool. |
| Catch SIGBUS | The handler would have to abandon a copy in the middle of a work list, which must run whole or not at all. |
| `pwrite` and `pread` in place of the mapping | A system call for each verb, and the atomics need the mapping anyway. |
| **Ask for each page before its first touch, and remember it in a bitmap** | Chosen. `MADV_POPULATE_WRITE` returns an error in place of the signal, and also maps the page, so it replaces the fault. A warm access costs one bit test. |

## What I had wrong

- I thought that only writes could fault. On a tmpfs, reading a hole through a shared mapping allocates a page too.
  A page that cannot be allocated was never written, so such a read returns zeros.
- Failing the write is not enough. The allocator's own slots and ledgers are sparse as well, so on a full file system
  a client could not even return its pages. A format could touch all of that, but it is 250 MiB with the default seats,
  and a small trial file system would then fail the format. So the node holds back a 64th of the region, at most 64 MiB, in an
  unnamed file, and releases it page by page for the allocator's verbs only. This buys time, and is not a guarantee.

`doctor` and the alert `KeelringFileSystemNearlyFull` compare the region's holes with the file system's free space.

The test `a_full_file_system_fails_the_write_and_the_node_serves_on` runs a 64 MiB region on an 8 MiB tmpfs.
