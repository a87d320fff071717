# `upgrade` called a restarted node lost

**Found by** an independent test of the operator's tools. After a node's orderly restart in a new IPC namespace, `upgrade` offered only `--lost` for an intact server.

**Cause.** The node waits for a warden to vouch for it, and none can before the upgrade. The command cut the fault's own advice off.

**Fix.** It says so, and advises `--assume-current`.

**Cost.** None.

**Test.** `a_node_that_doubts_its_region_is_not_called_lost`.
