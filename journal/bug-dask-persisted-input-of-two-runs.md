# A persisted Dask input lost and repeated rows after a worker's death

**Who found it.** It was left open by [an earlier fix](bug-dask-mixed-two-runs-of-its-input.md), whose bug an independent tester of the connectors had found.

**How it showed.** A data frame was shuffled by a random column and persisted, and a worker died with one partition. A later `Exchange.shuffle` lost some rows and repeated others, with no error.

**The cause.** Dask made that partition from a second run of the shuffle, and kept the others. The loss can come before the adapter is first called, so no plugin sees it.

**The fix.** Dask's scheduler keeps the tasks behind persisted data, and numbers every run in order. `persisted.py` asks it whether one of those tasks ran again between two uses of its result. If so, the call computes the data once more under new keys, and raises a `RuntimeError` unless every partition has the same rows in both.
Only a task's latest run has a number. So if the scheduler's log says that one of these tasks was lost, any two uses of which one came before the latest run count, across all the call's inputs. That log is short, so [a plugin remembers its losses](bug-dask-mix-outlived-the-log.md). A worker that was forgotten before that counts as such a loss. Without a loss, each data frame is judged alone.

**The options that lost.** The first version raised without comparing, and an independent tester showed that it [failed repeatable jobs](bug-dask-refused-repeatable-inputs.md), such as a persisted `set_index`. Dropping the surviving partitions would destroy data whose source may be gone too. Computing a private run would silently give other random rows than the user's data frames have.

**The tests.** `test_a_persisted_frame_of_two_runs_is_refused` and `test_two_persisted_halves_of_a_random_frame_are_refused_if_one_has_lost_a_part` fail without the fix. `test_persisted_frames_that_cannot_be_mixed_are_taken` and `test_a_repeatable_persisted_frame_is_taken_after_a_loss` guard the other side.

**The cost.** Nobody can tell whether a task is random. So after such a loss, each call computes the persisted input once more, until it is persisted anew. After a forgotten departure, a random input whose source has run again is refused even if nothing was lost. A call on persisted data has the scheduler walk the tasks behind that data.
