# A server counted as swept while an ended group had strays there

**Found by** an independent check of clients' histories, by reading. A scene then showed the map saying that no stray was left, beside one that was.

**Cause.** A survey looks only at living groups. An ended group's parts are freed by another task, which may be slower. Meanwhile a free passed over a stray that a reader with an old map could still read. No run has shown such a read.

**Fix.** A server is swept only once the shares that had ended when its survey began are empty.

**Cost.** Such a survey waits for up to two ticks.

**Test.** `repairs/strays-of-an-ended-group`, with the planted bug `sweep-passes-an-ended-group`.
