# A cloned machine passed for a reboot

**Who found it.** An independent review of earlier fixes.

**How it showed.** Machines from one image can share `/etc/machine-id`. If a server's address led to such a clone, its other boot id proved a reboot. The wardens formatted the clone, and gave the intact region up.

**Cause.** A region's place was a digest of the machine id and the path. The host name counted only without a machine id.

**Fix.** The host name always counts. The leader records the new place of a region that it already knows, so an upgrade needs no step.

The firmware's UUID would be better, but only root can read it.

**Second fix.** Clones can share the host name too, but no network lets them share a card's address. So the permanent address of the first Ethernet card on the bus counts as well. The set of all addresses would change whenever a card is plugged in. USB cards, virtual functions and random addresses are left out.

**What is left.** Two machines pass for one if their nodes also see the same card or none, as in a container with its own network. All that such a node can read is then what it would read after a reboot, which must be formatted without an operator.

**Cost.** A server whose host name or first card changes across a reboot waits for `keelring format --server N`.

**Test.** `a_machine_with_the_same_machine_id_is_another_place`, with the planted bug `machine-id-names-a-machine`. `a_clone_with_every_name_in_common_is_another_place` uses a made-up `/sys`. No real clone was tried.
