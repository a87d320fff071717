# A parcel that was `Gone` came back

**Who found it.** An independent check of the clients' history under cut links. It found three forms.

## A claim passed for a free

**How it showed.** A client freed small parcels while its link was cut for 5 s, and got `Busy`. Another client got `Gone` for six of them, and its list lacked them. After the cut, it read and listed them again, for good.

**The cause.** A parcel of one part and one copy gets no mark. Its free begins with a claim, from FULL to TAKING, which the resume withdraws. Readers and lists took a claimed slot for a freed part. The end of a group claims parts without a mark too.

**The fix.** Only a mark or a missing part counts, since no step undoes either. A reader that meets a claim without a mark tries again until its deadline. A list has the root, because nobody can have been told that it is gone.

We did not mark every root instead. That costs each small free two more round trips, and leaves the same fault in the end of a group.

**The cost.** A read of such a parcel waits for as long as the claim stands. If the freer has died, that is until its lease has ended. The read used to say `Gone` at once. A read that finds its parcel, and a free, post the same verbs as before.

## A stray outlived its group

**How it showed.** A reader was cut off with one server, whose copies were then restored elsewhere. The group ended. Other clients got `Gone` for all 40 pairs, while the reader still read those that had a copy on its server.

**The cause.** A reader looked for a replaced root only if the present roots were marked, and not if they were missing. It also looked only if the server on which the root was sealed had strays, and so missed a stray that was a moved part itself.

**The fix.** The lookup that finds a root's copies also names its strays, and the reader asks those whenever no copy is whole. That is one more round trip for a whole call. The earlier check made a second lookup for each parcel.

**The cost.** Such a read gives `Busy` until the stray's server is back or removed, as the read of a freed pair already did. A parcel that never had a root on that server is not delayed.

## A missing leaf passed for the end

**How it showed.** The wardens lacked one server when a group was closed. A read of a whole parcel gave `Gone`, and a client that had it open then read a range from that server.

**The cause.** The root was on the server that the end had not reached. The reader missed a leaf on another, and took that for a loss.

**The fix.** A reader that misses a part below a whole root asks the wardens whether the group lives. If so, the part is lost, and the parcel is `Gone`. Otherwise the reader waits for the root to go. It asks nobody if the root has changed meanwhile, as in a plain free.

| Option | Verdict |
|---|---|
| Read the word of the leaf's share. | The next group takes that place, and then an end looks like a new format. |
| Compare the leaf's format with the seal's. | A link names no format, and a root records only its own. |
| End the roots on all servers first. | One silent server would keep a group's pages on all the others. |

**The cost.** A parcel that has lost a leaf and kept its root gives `Busy`, and not `Gone`, while no leader answers. No read that succeeds needs a warden.

## Tests

The plays' oracle now fails any read or list of a parcel after a read has called it gone, unless a loss has touched that parcel or the wardens' disks have gone back. The scenes `gone/*` stage each form, and catch the bugs in `testing/planted/finality.toml`. The history check no longer excuses a read after a close.

Our first scenes cut the freer's link for 2 s at its commit, and caught nothing. The session outlived the cut, so the commit landed late. They now reset the session after the claim.

## What stays

- **A list beside a half-marked pair.** A free marks one root, and the other's server falls silent. A list then lacks the pair, which can be read and listed again once that server is back, until its free is finished. The list cannot tell that from two marked roots, of which a read may have said `Gone`. To wait would stop every list of the group until the server is removed, and so stop a stream with two copies whose reader was freeing a chunk. A read gives `Busy` meanwhile.
- **An open parcel that has lost a server** still gives the ranges on its other servers, although a new reader gets `Gone`.

**A planted bug that the fix hid.** With `predecessor-denies-a-part`, a reader takes a living part for missing. It now asks the wardens before it says `Gone`, and that scene has none. So the scene now also fails if the reader gets as far as that question.
The unit test for `unfinished-leaf-is-gone` lost its force in the same way, and now gives its parcel a living group.

**What a test of the fix found.** Without a leader, a read of many parcels asked the wardens about each group in turn, and each question took half of the remaining time. Sixteen groups with lost parcels left none for the sound ones. The first unanswered question now stands for all. The lost parcels themselves give `Busy` until a leader is back, where they gave `Gone` at once before. That stays a known issue, with the case `lost_parcels_fail_a_batch_without_a_leader`.
