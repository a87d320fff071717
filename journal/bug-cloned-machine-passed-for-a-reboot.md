# A cloned machine passed for a reboot

**Who found it.** An independent review of earlier fixes.

**How it showed.** Machines from one image can share `/etc/machine-id`. If a server's address led to such a clone, its other boot id proved a reboot. The wardens formatted the clone, and gave the intact region up.

**Cause.** A region's place was a digest of the machine id and the path. The host name counted only without a machine id.

**Fix.** The host name always counts. The leader records the new place of a region that it already knows, so an upgrade needs no step.

The firmware's UUID would be better, but only root can read it.

**Second fix.** Clones can share the host name too, but no network lets them share a card's address. So the permanent address of the first Ethernet card on the bus counts as well. The set of all addresses would change whenever a card is plugged in. USB cards, virtual functions and random addresses are left out.

**Third fix.** A node that saw no card, as in a container with its own network, still had only names. A pod that moved to another machine passed for a reboot. We wanted both that no intact server is formatted and that a power cut needs no operator.

| Option | Verdict |
|---|---|
| Format only by order, unless the operator states that machines are unique | Every power cut would need an operator under the defaults. |
| **The same, but only for a node that sees no card** | Chosen. Such a node's place includes its boot, unless it has `--unique-machine` or `--ends-with-pod`. Machines with a card come back as before, and neither the wire nor the log changes. |
| A file on the machine's disk lists its boots | A node has no disk, the hello has no room, and a clone of the running machine's disk has the list too. |
| Refuse a machine that booted before the server was last heard | Only one leader knows that time, and a clone that boots later passes. |
| Add the blank region as a new server, and leave the old one silent | It never gives up intact memory. But the old server's groups would wait for ever after each real reboot, so it needs an operator too. |

**What nobody can tell apart.** In one run, a machine reboots. In the other, it is cut off, and a clone boots with its address, its names and its card's address. Each node reads the same, and the wardens see the same. The first must be formatted without an operator, so the second is too. The case `clone_passes_for_a_reboot` shows this.

**Cost.** A server whose host name or first card changes across a reboot waits for `keelring format --server N`. So does one without a card or that flag. Its holders hear of the loss only at that format.

**Test.** `a_machine_with_the_same_machine_id_is_another_place`, with the planted bug `machine-id-names-a-machine`. `a_clone_with_every_name_in_common_is_another_place` and `only_a_card_shows_that_another_boot_is_of_the_same_machine` use a made-up `/sys`. No real clone was tried.
