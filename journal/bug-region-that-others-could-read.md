# A node served a region that others could read

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** Another user made the region's file first, in `/dev/shm`, and then read every page through it.

**The cause.** The node set the mode only on a file that it made, and accepted any owner and mode otherwise.

**The fix.** The node refuses a region or a `.witness` file that belongs to another user, or that gives its group or others any access. The error names the remedy, and nothing is changed.
The node does not repair the mode itself, because whoever has the file open would keep their access.

**The test.** `crates/node/tests/node/private_files.rs`.

**The cost.** A region that was made by hand needs mode 600, and root can no longer serve another user's region.
