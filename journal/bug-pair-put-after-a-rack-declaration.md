# A pair that was put just after a declaration lay in one rack

An independent check of clients' histories found it. `server rack` had returned, and a running job put its first pairs. Some had both copies in that rack, and nothing moved them. The rack's reboot lost them, and the list omitted them with no error.
Other puts failed at once with `Busy`, long before their deadlines.

**Cause.** A client heard of a rack only at its next renewal. The wardens doubted only the groups that had pairs at the declaration, and a leader that was over 90 s old searched nothing else.

**Fix.**

- While its second root is sealed, a seal reads the settings word of the first root's server. If a newer map puts two of its copies in one rack, it frees its parts, and the put takes other pages.
- The seal looks again after its last CAS. A list may have shown the parcel by then, so that stays, and the wardens commit their doubt before the seal returns.
- The leader gives its map to a server before it opens a share for pairs there, and before a search that may end a doubt. So either that search sees a pair, or the pair's sealer sees the rack.

Failing the seal at the second look would have left a whole parcel in one rack, of which the wardens know nothing.

**Cost.** One more READ for each seal of a pair, beside a commit. We did not time it.

**Writers.** A writer no longer has its bytes, so its seal failed if a rack was declared meanwhile. It now asks a server first, at one round trip, and moves both copies if they share a rack (`a_writer_moves_its_copies_out_of_a_rack_that_is_declared_before_its_seal`). A declaration during the seal itself can still give `Busy`.

**Tests.** `pairs/rack-before-a-seal`, `pairs/rack-in-a-seal`, and `puts_just_after_a_declaration_keep_their_copies_in_two_racks`.
