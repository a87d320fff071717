# A client whose commits keep breaking pauses, and does not stop

**Status:** adopted.

## The problem

Without the keep-alive, each commit whose session breaks quarantines slots and segments for 30 s. To protect the ring, a seat stopped altogether once it had used its share.
Its returns then waited for up to 30 s after the link had healed, although the ring was nearly empty. The documents listed that as a limit, and the checker excused it.
Seeds 102349967 and 108424644 of `storms` failed only because the checker's excuse ended a little before the client's wait.
With 640 clients on a full-size server, the share is about eight slots, so the fifth broken commit always used it up.

## The options

All of these were compared on paper.

| Option | Verdict |
|---|---|
| Stop takes, and let gives go on. | Gives are what quarantines slots. The ordeal `every_commit_breaks` would fill the ring. |
| Repeat the same bytes into the same slots. | The late WRITE is harmless only until the slot's next lap, and a slot's word has no room to say so. |
| Write bodies by CAS. | The same ids can come back to the same place, so a late CAS could still win. |
| Pause, and then go on without looking. | One try a second is 30 slots in a quarantine, which is more than a tiny ring has. |
| Start with one batch, pause, and go on if a sample shows room. | Chosen. |

A broken commit now usually costs one slot in place of up to 32, and a seat beyond its share breaks at most about two commits a second.
The sample is 2,048 slot words and as many owner words. It is the whole of a small server. On a large server the pause is the real bound: 640 clients whose every commit breaks
would hold about 43,000 of 141,344 slots, by calculation.

Memory is finite, so some wait must remain for a link that breaks every commit. That wait now needs a real shortage of room, and the checker excuses nothing else.

## Claims that land after the quarantine

A giver that was frozen for a whole quarantine could claim slots and die. Only the end of that same seat's next quarantine freed them, and `audit --repair` did not.
Such a claim is easy to recognise, because a FREE seat has no rightful claim, and no WRITE follows it, because its claimer cannot renew.
The end of any quarantine already reads every slot and lease word, so it now removes those claims too. `audit --repair` does so even while clients run.
A stray claim whose seat has a new holder waits until that holder leaves. The simulator's final search for leaks no longer excuses any slot of the ring or any segment.
