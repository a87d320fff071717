# `group end` confirmed an end that it ignored

**Found by** an independent test of the operator's tools. `group end keelring:indexes` said that the pages were back, and the group lived on.

**Cause.** The wardens rightly keep that group, but answer as they do for one that has ended.

**Fix.** `admin::end_group_by_id`, which every way to end a group by command uses, refuses it.

**Cost.** One more question to the wardens.

**Test.** `the_wardens_own_group_is_not_said_to_end`.
