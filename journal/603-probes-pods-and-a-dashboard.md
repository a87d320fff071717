# Probes, pods and a dashboard

**Problem.** There was no image, manifest, health check or dashboard. No alert said that parcels lacked their second copy, or that the wardens had no leader.

**The health check is a command.** An HTTP endpoint was the alternative, and was not built. It would give each node a second port that asks for no key, and its thread could answer while the node's listener hung.
`keelring health` makes a client's handshake instead, and works in an image that has no `curl`. It costs a process for each probe.

**Alive is less than ready.** A restart cannot mend a blank region or a missing majority, and a warden's restart counts as a failure. So neither fails a liveness probe. The node's probe dials loopback, or an outage of DNS would restart every node.

**A node's volume is an `emptyDir` in memory.** It outlives the container, as the pod's IPC namespace does. A `hostPath` with the host's IPC would outlive the pod too, but the `restricted` standard forbids both.
So the manifest never replaces or evicts a node's pod by itself. It does not say `--never-restored`, since only an operator can promise that.

**Each warden asks the leader for the count of missing copies,** every 5 s on a thread of its own. Without an answer the series is absent, because a zero would be a guess. The answer lists all groups, and its cost with many groups was not measured.

**Testing.** The machine had no container engine and no Grafana. [`testing/pods`](../testing/pods/run) takes the arguments, the variables, the volumes and the probes from the manifest itself, and runs them in namespaces.
It wants data from a real Prometheus for each panel, which caught a panel whose metric did not exist. The manifest was also applied once, with strict validation, to a `kube-apiserver` 1.34.3 that had no kubelet.
