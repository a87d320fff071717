# The loser of a speculative race failed a Spark query

**Found by** an independent test of the connectors. With speculation and `ignoreCorruptFiles`, a query with nothing random in it failed with "A map task ran again, and gave other rows".

**Cause.** The kill ended the loser's scan early, without an error. The loser reported the sum of its rows after the plan was made. The driver assumed that Spark would keep that run, and then refused the readers of the winner's output.

**Fix.** A task looks for a kill before it reports. The kill may be late, so the driver also asks Spark's scheduler before it judges a run with other rows. If another attempt has won, or the stage has been given up, the task ends as killed and changes nothing.

**Cost.** After a failed fetch, a straggler with other rows is discarded, where Spark might have used its output.

**Test.** `scripts/spark check losers`, which cancels a stage and runs it again, since Spark speculates only across hosts. The old jar refused the winner's output. The check does not tell the fix's two halves apart.
