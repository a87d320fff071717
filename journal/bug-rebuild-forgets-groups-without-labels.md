# A rebuild forgets the name of a group that has no label

**Found by** a review of the journal, and shown by an independent test of the operator's commands. **It is still open.**

**How it shows.** A drain moves groups onto a server that was upgraded from format 7, 11 or 12, and whose places for clients are all taken. The wardens lose their logs. After `recover`, a job that joins such a group gets a new one. That is `PartlyLost`, and lists no survivor. The parcels can be read by their references for [seven days](bug-nameless-group-expired-early.md).

**Cause.** An upgraded server has [more places than labels](891-a-place-for-every-slot.md), and a rebuild learns a group's name only from a label.

**What we considered.** None of these was built.

| Option | Verdict |
|---|---|
| Move no group's last labelled share into such a place | Drains and repairs would wait in a pool that has room. A pair that stays without its second copy is a likelier loss than that of all logs. |
| Give the group an empty share with a label elsewhere, as for [a keep time](bug-rebuild-forgot-a-longer-keep-time.md) | In the failing case no other server is left. |
| Put the labels where the words of the last places are | A label takes the room of nine places, so a server would lose most of the places that repairs need. |
| Put a hash of the name beside the count of pages | Older releases read all 64 bits as the count, and the birth and the keep time do not fit. |
| Give each further place a short label of 32 bytes, with a digest of the name | An upgraded server gives all its spare room to places until it has one for every slot. Where that room runs out, no byte is left for labels. Elsewhere they would overwrite whole labels that level 13 has stored. |
| Derive part of a group's id from its name | The id has 48 bits, which must also tell a name's groups apart. A false match would list another job's parcels, and groups that exist already have random ids. |
| Store each missing label as a parcel of the wardens' own group | This would work, since pages are plentiful. It needs the new level, a writer in the mover, a reader in the rebuild, and a free at the group's end. It is the next thing to try. |

No fixed area of such a server can hold all the names, so a whole fix must take pages. Only the mover does that for the wardens, and it frees every part of their group that no map names. So the fix is a change to the mover's design.

**Test.** The case `recover_forgets_groups_on_an_upgraded_server` is expected to fail.
