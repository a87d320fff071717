# `status` printed a client's control codes

**Found by** an independent test of bad input. A client's name with an escape code and a newline forged lines in the column OWNER.

**Cause.** Names from a region are filtered as they are decoded. This one came from the wardens.

**Fix.** The view filters it too, which also covers the groups that exist already.

**Cost.** None.

**Test.** `status_prints_no_control_codes_of_a_groups_owner`.
