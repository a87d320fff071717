# `server add` ignored its flags for a member

**Found by** an independent test of the operator's tools. After a drain, `server add --lease-s 30` succeeded and changed nothing, so a pause of 10 s lost pages.

**Cause.** For a member the command only calls the drain off, and never looked at the flags. The manual left out the removal.

**Fix.** A flag that differs from the member's geometry is refused, with the advice to remove the server first. Equal flags pass, so the command can be repeated.

**Cost.** None.

**Test.** `adding_a_member_refuses_flags_that_would_take_a_format`.
