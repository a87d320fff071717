# A killed driver's files stay on the overflow path

**Found by** a review of the guides. It is still open, and the case `killed_drivers_rows_stay_in_the_overflow` shows it.

Only a later application could delete them, and it has no proof that their owner is dead. These options were weighed on paper.

| Option | Why it lost |
|---|---|
| Delete a directory whose group the pool does not have. | The path is used just when the pool is absent or refuses the application, which then has no group. Two pools may also share a path. |
| Let the driver renew a file, and delete the directories whose file is old. | A paused driver, a silent store or a wrong clock passes for a death. The job then repeats map tasks, and fails if its rows are random. |
| Let the executors delete as they end. | They cannot tell a dead driver from a cut, and may be killed with it, or be released already. |

The guide tells users to give the bucket a rule that deletes old objects.
