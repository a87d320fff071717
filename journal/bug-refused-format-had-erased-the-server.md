# A format that was refused had already erased the pool

**Who found it.** A reading of the project's records, and then an independent test of the operator's tools.

**How it showed.** `keelring format --force` ran with a pool file from before the operator's key. The wardens refused it, but every region had been overwritten by then, and all pairs were gone. A refused `server remove` had closed its server, whose removal the leader then finished.

**The cause.** Both commands change a region first and commit afterwards, and the wardens saw the key only at the commit. That order must stay, since recording a format gives the old one up.

**The fix.** A format, a removal and an upgrade first ask `Operator::expect_obeyed`. It sends a piece of an import that belongs nowhere, for which wardens check the key and decide nothing.

| The request | Verdict |
|---|---|
| A new one | It would need a new level, and wardens of an earlier release could not answer it. |
| `Create` with an empty map | Wardens that have a pool take it for a read. But those that have none would begin an empty one. |
| A command that is always refused | The two refusals would differ only in their words. |
| **A stray piece of an import** | In the tree. It works with or without a pool, and on the wardens of 80dc559a, which log it as an import. It makes an upgrade that is sending its import at that moment begin with the first piece again. |

`server add` and `evict` commit before they touch a region, so they had no such fault. `audit --repair` never asks the wardens, and is still open to any file that is not marked for jobs.

**The cost.** One more round trip to the leader for each check and each batch of formats, and for each try of a removal.

**The tests.** `a_refused_command_has_changed_nothing`, with the planted bug `key-is-checked-only-at-the-commit`, and the case `refused_format_has_erased_the_server`.
