# The wardens formatted a server whose volume was late

**Found by.** A review of the manual's limits, and then a test on real processes.

**Symptom.** A node ran for 25 s before its volume was mounted. The region there was intact, yet its parcels and its holders' pages were lost.

**Cause.** The leader took any blank region at the usual path for lost memory after four leases, and so did each holder. Commit 88b9eb53 had dropped the demand for a reboot, so that a replaced pod would come back by itself.

**Fix.** A node's hello names its *lifetime*: the boot, and the pod if `--ends-with-pod` states that the region ends with that. The wardens keep the lifetime of each server's latest format. They format a blank region only at the same place, in another boot, or in another pod if both runs made the statement. Holders count their four leases by the same rule. Any other blank region counts as silent, also when the leader asks who could still vouch for a replaced region.

**A way not taken.** Many tests imitate a reboot by deleting the region. But "the same mount, and the file is gone" proves nothing, since `mv` leaves just that. Those tests now make each start a new pod, with `/proc/sys/kernel/random/uuid` as the pod's id.

**What is left.** Two machines with one machine id, or without one and with one host name, pass for one machine that has rebooted. A holder still gives up after four leases of another pool's region.

**Cost.** The wire is version 11, and the wardens' state has one more table. A region that is deleted or unmounted without a reboot needs `keelring format`, and its holders get `Busy` until then. So does a server that reboots before any leader of this release has met it.

**Tests.** `only_a_new_pod_is_formatted_and_every_late_volume_keeps_its_region`, and the scene `reboots/late-volume` with the planted bugs `revival-without-a-reboot` and `holder-gives-up-at-a-stand-in`.
