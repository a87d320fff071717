# Lists needed an index that reads could do without

**Who found it.** An independent test of repairs, and a run with power cuts on separate machines.

**How it showed.**

1. Only one server had room for the latest index. `status` counted no lacking copy, since an older index lay in another rack. With that server silent, every pair was read, and every list failed.
2. A power cut took an index, and one server stayed away, so it was not rebuilt. New jobs could not list their parcels.

**The cause.** A list failed unless it could read the latest index of every root's forwarding.

**The fix.** A list needs an index only to leave out garbage, which is always a moved part. A replaced root is harmless, since no free is confirmed while one is left. So a list goes by an older index, or by none, and fails only for a moved part that those do not name.

**The cost.** None while the indexes answer. A list waits 2 s for the silent server of an index that has no other copy.

**What is left.** A free still needs the latest index. So after such a power cut, frees of new parcels on that server give `Busy` until every server is back or removed. A close works.

**Tests.** `moves/list-by-an-older-index` and `moves/list-without-an-index` each catch a planted bug, and `moves/new-job-beside-a-lost-index` has the second form. The cases `list_needs_one_server_though_no_copy_lacks` and `lost_index_holds_up_new_jobs` are now guards.
