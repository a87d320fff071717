# Two ways in which a current region was shut out

**Found by** reviews of the node.

**A stop before the confirmation.** A node that starts in a new IPC namespace waits for the wardens to confirm its last stop. If it was stopped meanwhile, its label named the unconfirmed run, which no warden knew. In yet another namespace it then stayed out.
A run that has changed nothing since the doubt now [leaves the stop that it found](../crates/node/src/region/stops.rs).
Letting that run continue the doubted run's numbers lost, since an old copy could then pass for a later run.

The node must see the confirmation as a change. On RDMA it counts changes without seeing them, so there the second stop still needs `--assume-current`.
So does a stop between the wardens' decision and their WRITE, and a change of namespace during an upgrade, when no warden runs.
In that last case the node's files and kernel are just as after a restore of its block device to that stop. Only a warden's disk could tell the two apart, and format 7 has none. For format 11, the new wardens would have to lead before the upgrade, which we have not tried. The case is `new_namespace_holds_up_an_upgrade`.

**A sweep without grace.** Above 256 segments whose files were missing, a start removed the oldest at once, although a file may come back within the minute.
Now a segment loses its grace only when the machine has none left. So thousands of regions that are deleted within a minute can take all segments from other programs, until a node next starts.

**Tests.** `only_the_latest_stop_is_served_and_only_once_the_wardens_say_so` has the second stop. `any_number_of_missing_files_get_their_grace` has 300 segments.
