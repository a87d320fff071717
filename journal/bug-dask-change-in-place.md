# A change in place on one side of a Dask join reached the other side

**Who found it.** [An independent tester](runs/later-test-of-the-dask-fixes.md) of the Dask fixes.

**How it showed.** Both sides had one source, and a function doubled a column in place on one of them. The other side got the doubled values.

**The cause.** The shared source [runs once](bug-dask-join-ran-a-shared-source-twice.md), and tasks on one worker get the same object from it.

**The fix.** In `isolating.py`, each side copies the data frames that it takes from tasks of both sides. Objects in the cells, such as lists, are copied too. The fallback now uses the same graph as the pool.

**The test.** `test_a_change_in_place_on_one_side_of_a_join_does_not_reach_the_other` fails both ways without the fix.

**The cost.** Each side copies each shared partition once. A fallback's inputs are planned when the call is made.
