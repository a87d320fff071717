# Calls that failed or were refused still changed things

**Found by** an independent test of the client libraries, and by following its leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After an append had filled the overflow's disk, all later ones failed. | The stream forgot the chunks, but the file only grew. | The file is cut behind the last chunk in use. A file of `Overflow::file` is not, since its writer keeps its own position and accounts. | `test_a_failed_write_gives_its_part_of_the_disk_back` |
| A Python writer with two copies in one rack lost its bytes to an `InvalidError`. | Only the seal checked the options, after it had consumed the writer. | The first append checks them, and so does Python before a seal. | `test_a_writer_is_not_used_up_by_a_refusal_of_its_options` |
| C calls on a stream succeeded in a forked child. | Only the calls that take a lock looked for a fork. | All but the closes do. | `on_a_stream`, in `crates/ffi/tests/fork.rs` |
| A C++ program was never told of its lost lease. | `~Page` discarded the status that was the one notice. | Destructors call `keelring_drop`, which leaves the notice. | `a_drop_returns_its_page_and_leaves_the_notice_of_a_lost_lease` |

**Still open.** A stream's read can give the notice of a lost lease although none of its bytes is lost.
