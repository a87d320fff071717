# A cloned machine passed for a reboot

**Who found it.** An independent review of earlier fixes.

**How it showed.** Machines from one image can share `/etc/machine-id`. If a server's address led to such a clone, its other boot id proved a reboot. The wardens formatted the clone, and gave the intact region up.

**Cause.** A region's place was a digest of the machine id and the path. The host name counted only without a machine id.

**Fix.** The host name always counts. The leader records the new place of a region that it already knows, so an upgrade needs no step.

The firmware's UUID would be better, but only root can read it. The addresses of the network cards change when one is plugged in, and a pod sees none of them.

**What is left.** Two machines that have the same machine id, host name and path still pass for one.

**Cost.** A server whose host name changes across a reboot waits for `keelring format --server N`.

**Test.** `a_machine_with_the_same_machine_id_is_another_place`, with the planted bug `machine-id-names-a-machine`.
