# Closed groups filled the table

**Who found it.** The [independent check](runs/history-check-of-5e5ad6e.md) of commit 5e5ad6e.

**How it showed.** A client that joined and closed groups hundreds of times a second got `TooManyGroups`, although no group was open.

**The cause.** An entry rests for a second after its group's end, so that its generation cannot wrap soon. A creator counted resting entries as taken.

**The fix.** A creator that finds nothing but resting entries waits for that second, and frees them itself.

**The test.** `join_and_close_often` in the simulator's suite `groups`, which failed before the fix.

**The cost.** Such a join takes a second, where it used to fail.
