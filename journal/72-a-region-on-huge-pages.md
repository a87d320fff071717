# A region on huge pages

**Status:** adopted (1f30b31), in `crates/node/src/region/huge_pages.rs`.

## The problem

A NIC has one translation entry for each page, and the driver takes one page size for a whole registration. A region
could not lie on a hugetlbfs at all, because the node wrote its label with `write()` and gave the file an odd length. On a tmpfs
with `huge=within_size`, the first and the last 2 MiB stayed small. A tmpfs that was too small gave only "Bad address".

## The options

`scripts/soft-roce huge_pages` formats a region, restarts its node, and asks the doctor for the page size.

| File system | Page size found | What it took |
|---|---|---|
| hugetlbfs | 2 MiB | The label is written through a mapping, and the file is a whole number of pages. |
| tmpfs, `huge=within_size` | 2 MiB | The file gets its length before its label, and ends on a huge page. |
| tmpfs, `huge=always` | 2 MiB | The same. |
| tmpfs, `huge=advise` | 4 KiB | Not supported. |

Since the file is now longer than the region, the label records the region's size.

## Wrong guesses

- We thought that the region itself must begin on a huge page. It need not: a registration may start anywhere within a
  page, so the label keeps its 64 KiB, and old regions keep their layout.
- We tried `madvise(MADV_HUGEPAGE)` before faulting the region in, for `huge=advise`. By then the label had made the first
  page small. Faulting that page in before writing the label would let a crash leave a file that is neither empty nor labelled,
  which the node refuses. Two other mount options work, so the advice was removed.
- We thought of moving the `.witness` file off a hugetlbfs, where it takes a whole huge page. In any other directory a
  clean-up could remove that file alone, and the node would then refuse its region. So it stays.

The speed of a NIC on small and on huge pages was not measured, since no NIC was at hand.
