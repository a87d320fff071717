# A Spark task's wait for room renewed itself

**Found by** an independent test of unusual situations. Beside two streams of small queries, a task whose output could never fit waited for a minute. The guide promises 3 s.

**Cause.** The task tried again while any collection of the last 3 s had freed pages. Each small query ended with such a collection.

**Fix.** The wait has its own deadline of 3 s, from the driver's first answer.

**Cost.** An output goes to a file although a later collection might have made room for it.

**Test.** `scripts/spark check patience`, whose driver always says that pages are coming.
