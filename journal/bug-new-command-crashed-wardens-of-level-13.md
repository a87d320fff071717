# A new command made wardens of level 13 panic

**Who found it.** An independent test of the fixes to the operator's commands.

**How it showed.** The nodes and wardens had level 13, and the operator's command had level 14. After the first `format`, or a conversion of an earlier format, the wardens panicked again and again. The old command then failed too.

**The cause.** A founding and an import give the pool the command's highest level, and nothing looked at the wardens' levels. A warden stops when its log is of a later level.

**The fix.** Once the wardens have a leader, both ask each warden for its level. If one is behind, they refuse before anything is changed, and name the remedy. A format in a pool that exists, and the late conversion of one server, set no level and ask nothing. Founding at the wardens' level would have spared the refusal, but a command could then begin a pool at any level, which no test covers.

**What remains.** A warden of level 13 that is silent just then stops when it gets the log, and says that it needs an upgrade. The nodes' levels are not checked.

**The cost.** One more question to each warden, at a founding or a conversion. A silent warden delays each question by up to 3 s.

**The tests.** The case `new_command_crashes_wardens_of_level_13`. The case `format_resets_the_settings_of_level_13` shows that the new command still formats a pool of level 13.
