# The library freed parcels that a list had shown, and dropped an interrupted free

**Found by** an independent test of the client libraries.

**How it showed.** After Ctrl-C during a slow seal, or after a `put_many` that filled the pool, a list showed parcels that were gone a moment later. That happened in 58 of 120 interrupted puts. If the client closed at once, the same parcels stayed instead, although the manual said that they were freed. A free that Ctrl-C ended while its node was away for 4 s never happened.

**Cause.** A parcel is visible to every member once its root is sealed. The library tried to take that back by posting a free, which raced with lists and with the client's close. The repeats of a free belonged to the calling thread, so the background thread made only the attempt that it had begun.

**Fix.** The library never frees a whole parcel unless a caller asks.

- `unwanted.rs` is gone. The error of `put_many` has the references of the parcels that stay: `PutManyError::made` in Rust, and `made` in Python. Python's exception from a put or a seal has a note if the parcel may exist.
- A list first waits for its client's interrupted seals in that group, so the program can tell whether to repeat the put.
- The background thread repeats an interrupted free, or close of a group, until it succeeds or waiting cannot help. The client's close waits for that work, then returns its pages, and fails with `Busy` if the work is unfinished.

Neither wait outlasts the waiting call's deadline. A first version of the close also stopped at the interrupted call's deadline, and so dropped a free that was about to succeed.

**Not chosen.** Freeing before the call returns, or making the client's own lists wait for its frees, still lets another member list a parcel that then vanishes.

**Cost.** A program must free what a failed `put_many` has made, or the pages stay until the group ends. A close after an interrupted free can take the client's whole deadline. As before, a seal that passes its deadline in mid-commit can become visible after a later list.

**Tests.** In `integrations/python/tests`, these fail without the fix: `test_the_error_of_a_full_pool_names_the_parcels_that_stay`, `test_the_first_list_after_an_interrupted_seal_is_final` and `test_an_interrupted_free_outlasts_its_deadline_or_holds_up_a_close`. The first replaces `test_a_full_pool_leaves_none_of_them`, which demanded the free that was the bug. So did the seal's case of `test_ctrl_c_ends_a_call_and_leaves_nothing`.

## What an independent test of the fix found

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The end of `with Client(...)` dropped an interrupted free, and said nothing. | The close gave `Unreachable` in the place of `Unfreed`, and `__exit__` swallows that. | `Unfreed` comes first. | `test_the_end_of_a_block_tells_of_a_dropped_free` |
| Ctrl-C in a `put_many` of under 100 ms gave an exception with no `made` and no note. | The call never looked for signals, so the interpreter raised just after it. | Puts and seals look once more as they end. A signal in the instant after that look still belongs to the caller's code. | `test_ctrl_c_in_a_short_put_names_its_parcels` |

It also showed the list that misses a put which has timed out, and that is still open. Waiting for the seal's call would not be enough, because `seal_part` hands a commit in doubt to `resolve_later` and returns. A list must wait for those doubts too.
