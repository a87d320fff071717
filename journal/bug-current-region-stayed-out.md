# A node with a current region stayed out

**Found by.** Independent tests of the design and of the operator's tools.

**Symptom.** After SIGTERM, a node in a new IPC namespace refused to start, or no warden vouched for it, although nothing had been restored.

| Cause | Fix |
|---|---|
| The write-back of a deleted region left no receipt. | It ends like any other stop. |
| A start that failed late, as with `--populate` on a small tmpfs, left the stop of a run that nobody had met. | A run that has said no hello leaves the stop that it found. |

**Cost.** None is known.

**Tests.** `a_rescued_region_and_a_refused_start_keep_their_stop`.
