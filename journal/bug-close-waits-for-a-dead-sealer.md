# A close waits for a member that died in mid-seal

**Who found it.** An independent check of clients' histories.

**How it shows.** A member was killed while it sealed two parcels. A healthy member then closed the group, and got `Busy` after 3 s, although every server was up. The close had taken effect, and no data was lost.
In a set scene with a transfer deadline of 4 s, the close takes that whole deadline and gives `Busy`, and the next close succeeds. With the default deadline of 30 s and a lease of 4 s, the first close succeeds after about 4.5 s. Commit 8cd8b781 also gives `Busy` in that scene.

**The cause,** as far as the documents and the code show it. A close returns only when the group's pages are back, and [a sealer's claim is awaited](../docs/parcels.md#how-it-works), because it may still become a parcel. `free_parts` in `ending.rs` waits until each FILLING slot has changed, or its claimer's generation is closed. If the claimer is dead, that happens only after its lease has run out. `Group::close` gives up at the transfer deadline, although it documents `Busy` only for a silent server.

## What is still open

All of it. No fix was tried.
The test is `dead_sealer.py`.
