# A full tmpfs stopped grabs, returns and reads

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** Seconds after another program had filled the region's tmpfs, a client that only grabbed and returned pages lost its session again and again.

**Cause.** A format left most of the slots' bodies and all ledger segments without memory. Clients write all of those in the end. The node's reserve for them was a 64th of the region and at most 64 MiB, which is far less than they need.

**Fix.** Over TCP, a format writes one word to each page of the metadata. The node still knows nothing of the layout. On RDMA the whole region is pinned anyway.

**Tests.** `all_of_the_allocators_records_can_still_be_written` and `a_format_whose_records_do_not_fit_says_so`, in `crates/cli/tests/commands/full_file_system.rs`.

**Cost.** The metadata takes its memory at once: about 220 MB for the default 4,096 seats, and 0.52% of the pages. A format takes longer by those page faults, and fails on a file system that is too small for them. `keelring up` and Python's `LocalPool` have only 64 seats if the default would not fit. Without that, `keelring up --pages 1024` needed 853 MiB and failed in a small container; the test is `up_fits_a_few_pages_into_a_small_container`. In return the node's reserve shrinks to 64 KiB. A server that was formatted earlier must be formatted again to be safe.
