# A forked child hung on a handle whose client was closing

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** One thread opened and closed clients, others checked handles, and another forked. Now and then the child's return of a handle never ended.

**The cause.** The process's list of clients has a lock for each number. The child inherited a lock that a thread of its parent held or waited for.
The mark that makes a child refuse inherited clients was already gone, because that client was closing.

**The fix.** A handler gives each child a new, empty list. An `ArcSwapOption` lost, because a thread's first use of one allocates, and a return must not.

**The test** is `a_forked_child_can_use_the_list_while_its_parent_opens_and_closes_clients`.

**The cost.** A child writes a few pages of memory at the fork.
