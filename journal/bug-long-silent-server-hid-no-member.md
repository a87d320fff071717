# A member that was cut off with a long silent server lost its group

An independent test of the leases found it. One server was cut off, and a job joined afterwards. The cut then widened to the job's machine, which took a seat on that server. Its 20 pairs were freed while it ran.

**Cause.** The leader guessed where a member could hide: on its homes, on its group's servers, or on one that fell silent at about the same time. But a client takes a seat wherever it can.
A second guess let an absence of over five minutes go on when a server lost its count of comebacks.

**Fix.** Both guesses are deleted. Any silent server that has been formatted hides every member that has not left. A lost count begins every absence anew.
An evicted member is never hidden, so an operator has one more way to let a dead job's keep time run.

| Option | Why it lost |
|---|---|
| A member takes no seat on a server that the map calls silent | It would lose its group all the same, and get no pages either. |
| A hidden group ends when the pool runs short | It still loses a running job's pairs. |

**Cost.** While any server is dead, no crashed job's group expires. A crashed job's keep time begins anew at each loss of a server, so it never ends if those come more often. A job that closes its client waits for neither.

**Tests.** `groups/split-onto-a-long-silent-server` and `groups/unseen-return-on-a-lost-server`. The planted bug `silent-share-expires` went with its rule.

**A promise is weaker.** The 5 s after a keep time no longer hold beside any silent server. `groups/death-after-a-repair` demanded the end of a crashed job's group beside a long dead server. The leader reads the same words there as in this bug.
The play now demands that the group stays, and ends in time after that server's removal or the member's eviction.
