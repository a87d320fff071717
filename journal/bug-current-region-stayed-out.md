# A node with a current region stayed out

**Found by.** Independent tests of the design and of the operator's tools.

**Symptom.** After SIGTERM, a node in a new IPC namespace refused to start, or no warden vouched for it, although nothing had been restored.

| Cause | Fix |
|---|---|
| The write-back of a deleted region left no receipt. | It ends like any other stop. |
| A start that failed late, as with `--populate` on a small tmpfs, left the stop of a run that nobody had met. | A run that has said no hello leaves the stop that it found. |
| Runs were random numbers, so a run that no leader had met looked like an older one. | A start that is in no doubt adds a little to the last incarnation, and the leader confirms any stop that continues the run on record. A doubted start draws a new number, so an old copy cannot catch up by restarts. |
| No leader notes the run of a blank region. | The leader confirms a blank region, which holds nothing old. |

**What is left.** A node that is stopped while it is still unconfirmed, and starts in yet another namespace, needs `--assume-current`.

**Cost.** None is known.

**Tests.** `a_rescued_region_and_a_refused_start_keep_their_stop`, and `a_stop_is_confirmed_although_no_warden_has_met_its_run` with the planted bug `unseen-run-is-refused`.
