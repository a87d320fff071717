# Added wardens hid a cut-off majority from `warden remove`

**Who found it.** An independent test of the fixes to the operator's commands.

**How it showed.** Two wardens of three were cut off. An operator added two, and then removed the silent two without `--stopped`. Those went on deciding. After `recover`, a running job's group had ended.

**The cause.** [The check](bug-removed-wardens-went-on-deciding.md) counted the silent wardens in the latest list, which had five. But a list takes effect only once all on it run, so the list of three still decided.

**The fix.** The check must pass for the latest list, for the list in the servers' maps, and for the list under which each warden that answers decides.

**What remains.** If no server and no warden of the deciding list answers, only the pool file's list is known.

**The cost.** One more question to each warden. If two wardens of three are switched off, the second of two moves now needs `--stopped` as the first does.

**The tests.** The cases `added_wardens_hide_a_cut_off_majority` and `stopped_wardens_cannot_be_left_behind`, which is the first test of `--stopped`.
