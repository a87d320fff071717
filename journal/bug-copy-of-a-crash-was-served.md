# A copy that was taken after a crash was served

**Found by.** An independent test of the operator's tools.

**Symptom.** A crashed node's files were copied, and the node ran on in another IPC namespace. The copy was then poured back, and served in the first namespace with no flag. A freed parcel was read, and a confirmed one was not listed.

**Cause.** The first namespace's count had missed the other run. Only an orderly stop left a file for which no copy can stand in.

**Fix.** Every start replaces an empty `.run` file, and the label records its inode and time of creation. A node refuses a label that names another such file.

**What is left.** A restore of the whole block device brings that file back too. A missing file shows nothing, so the count alone decides then.

An independent test of the fix found that a start emptied a user's file that had the token's name. A node now refuses to start beside such a file.

**Cost.** One more empty file beside each region.

**Tests.** `a_copy_of_a_crashed_node_is_not_served_after_a_run_in_another_namespace`, and `a_label_that_names_an_earlier_start_is_served_only_by_order` with the planted bug `missed-start-is-unnoticed`.
