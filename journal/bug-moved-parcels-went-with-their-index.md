# Moved parcels were lost with their index

A review of the documented limits found it. One reboot and one change of leader could lose every copy of an index. The next leader then freed the moved parts, whose bytes were intact.
A map that had gone back did the same.

**The cause.** A guest that no index named counted as garbage.

**The fix.** After a switch, the leader flips some bits of each guest's checksum, and only then frees the copy that it replaces. Only a guest without that mark, or one that the index lists as replaced, is garbage.
If an index is lost, or lacks a marked guest, the leader rebuilds it from the tables of all servers. A twin that is found nowhere gets an entry without a slot, so that it is repaired.
An index in the leader's memory counts only while the map has the copies from which it came. `keelring upgrade` marks the guests of format 11, and each new leader checks all marks.

| Option | Verdict |
|---|---|
| A round's number in each guest | It would raise freed parcels, since a committed round rejects single guests. |
| A flag in the head | Its word is alike in many parts, so a late CAS could hit another. The first word has half of the nonce. |
| Two racks for every index | A full pool or a pool of one rack could then move nothing. |

The rebuild relies on [frees that leave no replaced root](bug-replaced-copy-outlived-its-free.md). No group is [doubted](631-strays-without-an-index-are-doubted.md) any more, but the doubts of format 11 are still obeyed.

**The cost.** A round takes three more round trips for each 512 guests, and a new leader reads every guest's body once. A rebuild waits until each server answers or is removed. Calls that need that index give `Busy` meanwhile.

**Copies that format 11 has missed.** Its frees left a replaced root on a silent server, and only the index said so. That root counted again if the index was lost before the first sweep.
The upgrade now marks such a root as abandoned, as today's freer would have, if it sees that the root's guest is gone. It spares a pair in a share that a repair has touched, since the mark would free the twin.
Freeing the root outright needs a seat, which nobody can take during an upgrade. Rewriting its body could tear. The test is `a_copy_that_a_free_of_format_11_has_missed_does_not_outlive_its_index`.

**Tests.** The simulator's `moves/lost-index*` and `moves/forgotten-index` catch five planted bugs.
