# A put got `TableFull` beside empty servers

**Found by** an independent test of the operator's tools.

**Cause.** A put takes its pages before it learns that their server has no slot, and then gave up.

**Fix.** It writes its bytes again on the other servers, and fails once too few of its lenders are left.

**Cost.** Each put may first be written in vain. Writers and large pools needed [a later fix](bug-writer-met-a-full-table.md).

**Test.** `no_put_fails_at_a_full_table_while_another_has_room`.
