# 630. A close outlasts the wardens' disks

## The problem

After all wardens had started on old disks, a job that joined after a confirmed close [could get an earlier job's parcels](bug-name-goes-back.md). That entry has three ways there. Reading the code found three more.

4. The closed group had no share, so no server shows the close. A member that missed it seals again. This list was not even flagged.
5. The disks are lost a second time, with whatever the wardens had concluded after the first.
6. The group that is closed is one that the wardens have forgotten. Its close succeeded, and changed nothing.

All six have one root. A close said that a *name* was free, but left on the servers only facts about one *group*.

## The options

| Option | Which ways it ends | Verdict |
|---|---|---|
| A birth number in each label | None by itself. It orders two groups, but does not say that the later was closed. | Kept, since the rest needs that order. |
| After any sign of forgetting, refuse joins of old groups | All but 4 | A job that restarts could never reach its parcels, and they would expire. |
| Put every close in the map | All | Each of 10,240 clients would READ the map at each renewal. Not built. |
| A table of closed names' hashes on each server | All | At 100 closes a second, a table of 1,024 words is all collisions within a minute, which is the second option again. Not built. |
| Mark the earlier group's labels | 1, 2, 5 and 6 | Its server is the silent one. Each close of that name would fail until the server was removed. Not built. |
| **The map lists only the earlier namesakes, and one word shows that some close was missed** | All | Chosen. |

## The design, and what each part ends

A close carries its group's name and birth. It makes each earlier namesake *bygone*, if that lives or has left a share. No join leads to a bygone group. They are rare, so the map can list them.

A group that was closed properly has no live share. So wardens that know that they have forgotten something end each old group of which no server has one, which costs no parcel.
The *close word* makes sure that they know. It has the serial of the last close.

| Part | Ways | Without it, this play fails |
|---|---|---|
| Living namesakes become bygone. | 2, 6 | `groups/name-goes-back` |
| So do ended ones with shares. | 3 | `groups/remnant-outlasts-a-close` |
| A server has that map before the close is confirmed. | 3, 5 | The same |
| Old groups without a live share end. | 1 | `groups/sleeper-outlasts-a-close` |
| The close word | 4 | `groups/close-without-a-trace` |
| Such a group seals nothing while a silent server puts its end off. | 1, 4 | The same |
| The later of two namesakes has the name. | | `groups/later-namesake` |

Our first thought was to end groups without shares after *every* cold start, which needs no word. But a lone warden makes a cold start at each restart, so a job that had only just joined would have failed.

## The costs

- A close posts one CAS to each server, and waits for the first answer. That runs beside the freeing of its parts.
- After old disks, a running job that has sealed nothing gets `GroupEnded`. With empty disks it always did.
- A living bygone group keeps its members and parcels, but nobody can join it. So new groups of its name are `PartlyLost` until it ends.
- The map lists 1,024 bygone groups. Beyond that, a close that needs one more fails, although its group has ended.

## What no design can know

If every server that heard of a close is silent or lost when the old disks start, the close is forgotten like any other decision.
