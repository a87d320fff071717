# An old log keeps its code

A warden replays its log at each start. So a fix to what a command does would change the meaning of the logs that are already on disk.

Refusing old directories would lose their state, and a branch on the version in each command would tie every fix to the old rules. Instead, `map/log_2` is a frozen copy of version 2. A start folds an old log with it, and writes version 3 in one transaction.

That costs about 1,700 copied lines, and older builds refuse a converted directory.

`a_log_of_version_2_is_folded_as_its_own_build_did` compares the result with what commit e47feb22 made of the same file.
