# Every job could change an upgraded pool, and a leaked operator's key stayed valid

**Who found it.** An independent test of the operator's commands. A reading of the guides found the same on Kubernetes.

**How it showed.** After a conversion, any client's file drained a server. The guide to Kubernetes gave the jobs the operator's own file. And after a change of key, the earlier operator's key still worked in any job's file.

**The cause.** The operator's key was an optional last step of the conversion, and no command ever replaced it.

**The fix.** `upgrade --warden` draws the operator's key as it writes the list of wardens. That file must go to the wardens anyway, and the clients keep theirs, so the conversion has no new step. `doctor` fails for a pool that has no such key, and names the command that draws one. `keelring up` and Python's `LocalPool` have one too. The guide to Kubernetes makes a second secret for the jobs.
`key add` draws a new operator's key, and keeps the earlier one as `old_operator_key` until `key retire`. A warden accepts both. A sender that has both proves the old one, which every warden knows, so the handshake is unchanged.

**What lost.** Deriving the new operator's key from the old one and the new pool key needs no new field, but a job has the one and the thief the other. Replacing the key in one step would lock the operator out until the wardens had the file.

**The cost.** A process of level 13 refuses a pool file with the new field. So a pool below level 14 keeps its operator's key, and `key add` says so. Other operators need the new file after a change of key.

**The tests.** The cases `upgraded_pool_obeys_every_clients_file` and `key_change_keeps_a_leaked_operators_key`, and `no_command_changes_the_pool_with_a_jobs_an_outdated_or_another_pools_file`. `testing/pods` now runs its clients with the guide's file for jobs.
