# A deleted region on a hugetlbfs was lost at a stop

**Who found it.** A review of the documented limits.

**How it showed.** The file of a running node's region was deleted from a hugetlbfs. At SIGTERM the node logged "Invalid argument", and its pages were gone.

**Cause.** The node wrote the region back with `write`, which a hugetlbfs lacks.

**Fix.** It writes each huge page through a mapping of its own, after it has freed the old one. A hugetlbfs is often sized to the page, so three more things were needed.

- It reports no holes, and keeps a page reserved for each. So pages of zeros are skipped.
- Only truncating the old file ends those reservations, and the new file needs them once it is mapped as a whole.
- The old `.witness` file gives its whole page back, and not just the label's 64 KiB.

**Cost.** The stop needs ordinary memory for one huge page.

**Test.** `scripts/soft-roce deleted_huge_pages` runs in a guest whose hugetlbfs has no page to spare, with a sparse region and with a full one. It failed before the fix. Pages of 1 GiB were not tried.
