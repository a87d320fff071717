# A removal trusted an original whose copy had the parcels

**Found by** an independent test of the rule that shuts such originals out.

**How it showed.** The original answered at the server's address, and was empty. A plain `server remove` succeeded, and a list then lacked a third of its parcels, with no error.

**Cause.** The removal relied on the storing of the map to refuse a wrong region. That lets a superseded one pass, so that it learns of its fate.

**Fix.** The removal, and the leader's look at a drained server, first ask the map whether this is the server's region. That costs no verb.

**Test.** `an_original_is_refused_once_the_wardens_have_met_its_copy`.
