# Workers get their pages at the claim

**Status:** adopted. [The protocol](../docs/protocol.md#an-open-take) has the rules.

## The problem

A cold grab waited for a draw, a claim and a commit, and sometimes for two more round trips that claimed ledger space. The commit is the longest of those, since it carries the record.
A take on the caller's own thread could never commit at all, because the ledger belongs to the background thread. And [a visit of two round trips](450-a-visit-of-two-round-trips.md) needs takes whose commit can wait.

A TAKING slot names its claimer, and nobody else may undo it until that generation is closed. A generation is closed by a reclaimer, a lease after the last renewal, or by the client's own resume.
So a claim protects its pages for exactly as long as a ledger does, except against the client itself. Every rule is therefore about what the client must no longer do.

## What a resume does with an open take

| Option | What it costs |
|---|---|
| Commit it while the seat is RESUMING. A prototype did that, and passed 33,000 seeds. | It needs ledger space, a WRITE and two more round trips before the workers can use any page. Without the keep-alive, a flapping link makes each such commit quarantine segments, so the resume would have to wait for [its share](../crates/protocol/src/lease/quarantine.rs). A separate READ must check for restored memory. |
| **CAS the slot to the new owner tag.** | One CAS for each take, on the list that has the finishes. If it loses, that is the check for restored memory. |

The second has one trap, which we found on paper. The CAS may be in doubt too, so the next resume must accept a tag of any of its own generations in between. It must accept no *later* one.
A client that sleeps for a quarantine in mid-resume would otherwise put its closed tag on a take of the seat's next client, and a sweep would free pages that are in use.

## Whether to hand over always

The first sketch handed over only while the validity window was open, and committed first otherwise. That kept two paths for no gain: a page whose window is closed reaches no worker anyway.
Now every take from the ring is handed over. Only a merge and the free of a parcel still commit first.

When no ledger space is free, one visit's takes stay open, and the seat takes no more until it has committed them.

## A waiting grab goes before the commit

Once visits overlapped, a cold grab's draw rode on the commit of the take before. That is two round trips on paper. In the model of an RDMA server, 5% of the cold grabs then took over 12 us, where the test allows 1%.
In a scene with small segments, 23 of 100 took over two round trips, because the commit first claimed ledger space. So while a grab waits, the draw goes alone, and the commit follows the claim.

## The dead client's last takes

A busy client now always dies with takes open, and no record names them. They are safe without any help: a sweep finds them when the ring runs dry, and the end of the quarantine frees the rest.
But an audit would call them `moving` for 30 s after every crash, and takers of the next lap would pass them.

| Option | Why not |
|---|---|
| WRITE the slots' numbers somewhere ahead of each claim | A claim would become a WRITE, with all the rules about late WRITEs, and the region has no room for it. |
| Name the tickets in the record before | A claim does not always follow a commit. |
| **READ all slot words after the ledger's pages are back** | That is 1.1 MB on a full-size server. Reclaims that end together share one READ, and a narrow link skips it. |

## How it is checked

The simulator's checker allows a live client a page outside its ledger only if that page is in a TAKING slot of that client's seat, under a generation that is not closed.
[A Spin model](../testing/models/open_takes.pml) of two slots holds in 3.7 million states, and fails when any one of five rules is broken. Each rule also has a planted bug.

## What the change shook loose

- **A fenced client could open its validity window again.** To end a group, a client borrows a seat. One that had been paused and reclaimed borrowed its own former seat, and the CAS passed for a renewal of its lease, because only the seat's number was compared.
  That bug was older. Seed 275 of `hazards` met it once the timing had shifted.
- **A far client spent seconds on races that it could not win.** Seeds 371, 373 and 377 of `turns` starved in turn as we changed unrelated things. So we ran their script with fresh seeds, and the rate of starving runs was about 0.5%.
  The client lost six races for a head before it joined the wait list. It then swept, although the ring showed batches, and chased its rival's drawn ticket.
  Now it joins after one lost race, does not sweep for that reason, and claims no ledger space while it waits. That left 3 of 1,600 runs. A shorter sweep for far clients gained nothing that we could measure (3 of 800 against 5), and was dropped.
- **On a link of 125 kbit/s, a commit with a take and a give outlasted its session.** The plan had seen a wider link than the commit did. The commit now decides for itself.
- **A distant reclaimer renewed between its rounds,** although the next round began with a commit. That made three round trips of two, and 4 GiB came back late.

## A bug that the checks missed

An old ticket or a sweep's list can lead a client to a slot that it has taken already. That second claim loses. But if the session broke, it was in doubt, and the resume undid it with the very CAS that would undo the first.
Unfenced beside the finish or the carrying CAS, the undo could overtake, and the batch was then held twice.
The model has no claims in doubt, and our storms never broke a session at that list. It was found by reading, and a new scene then reproduced it at seed 2,163. A withdrawal now leaves such claims alone.
