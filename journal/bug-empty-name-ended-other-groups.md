# `group end ""` ended a running job's group

**Who found it.** An independent test of the operator's tools.

**How it showed.** In an upgraded pool, `keelring group end "" --yes`, as from an unset variable, ended one of a running client's 70 groups.

**The cause.** The command also looks for the name on the servers, so that it can finish an earlier run. An upgraded server has places for shares that have no room for a label, and those show under the empty name.

**The fix.** A share on a server counts only if it has a name, and the wardens do not know its group under another.

**The test.** The case `group_end_of_an_empty_name_ends_other_groups`.
