# The Kubernetes manifest lost a node's pages with its pod

**Found by** an audit of the manual's limits.

**How it showed.** Every new image needs new pods. Each lost its pages and single copies, although its machine stayed up.

**Cause.** The region was on an `emptyDir`. That was chosen because it needs nothing on the machines.

**Fix.** The region is on a local volume, which is a tmpfs of the machine. A deleted pod gets SIGTERM, and the wardens confirm its stop when the new pod starts.
They format the server only after a reboot. A `hostPath` would have needed no volumes, but the `restricted` standard forbids it, and it does not bind a pod to its machine.

**Cost.** Each machine needs a mount and a PersistentVolume. A node that crashes and also loses its pod stays out until an operator vouches for its region,
since the pod takes the IPC namespace with it. `hostIPC` would avoid that, and is forbidden too. No kubelet has run this.

**Test.** `testing/pods/run` replaces every node's pod, and then reads parcels that have one copy. It also reboots one machine.
