# The write-back of a deleted region gave up for lack of room

**Found by.** A review of the code.

**Symptom.** A stopping node frees each piece of a deleted region, and then writes it to the new file. If another program took the room in between, the node exited, and the whole region was lost.

**Fix.** The node keeps the piece, says that it needs room, and tries again each second.

**A way not taken.** Writing before freeing fails on a full file system, and any failure loses the rest, which only the process holds.

**Cost.** Such a stop lasts until there is room, or until the node is killed.

**Test.** `a_piece_whose_room_was_taken_is_written_once_there_is_room`.
