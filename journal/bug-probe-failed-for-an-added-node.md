# The probes failed for an added node

**Found by.** An independent test of the packages.

**Symptom.** A node was added to a pool in Kubernetes. Its liveness probe failed until somebody replaced the secret, so the kubelet would have kept killing it.

**Cause.** `health` demanded that its pool file list the server.

**Fix.** `--alive-at` needs no entry in the file. The readiness check takes a missing address from the pool's map.

**Cost.** None is known.

**Test.** `a_node_that_the_probes_pool_file_lacks_is_alive_and_then_ready`.
