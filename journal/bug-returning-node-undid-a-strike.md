# A returning node undid `warden remove`

**Found by** an independent test of the operator's tools.

**How it showed.** The command succeeded while one node of three was down. With that node back, a cold start waited for the removed warden.

**Cause.** The command needs most rolls, but one roll that still had the warden's card cancelled it.

**Fix.** A strike also holds if most servers have it and lack the card. A cold start would conclude just that if the others were silent, so no new outcome is possible.

**What is left.** A strike that `--force` has put on half of the servers or fewer must be repeated if the others return before the cold start. So must one whose majority is partly silent by then.

Such a roll also brings back a voter that a standby has replaced, as the case `returning_node_revives_a_replaced_warden` shows. We did not let most rolls outweigh it there. No operator has called that warden dead, and the same rolls are seen if it has the only current log and the other servers were formatted. Numbered rolls would tell the two apart, but change the region's format.

**Test.** `a_server_that_has_missed_a_removal_does_not_undo_it`, with a planted bug. The fix costs nothing.
