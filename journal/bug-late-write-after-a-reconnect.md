# After a reconnect, a submitted write landed in another process's pages

**Who found it.** An independent test of the libraries.

**How it showed.** With no fault, a C or C++ program closed a client while a queue still had one of its completions. It connected again, submitted a write, and collected the old completion. The new write's pages could then be returned while it was in flight. All 256 pages of their next holder got the first process's bytes.

**The cause.** The C library records each grab in a word of a table, and names it by that word and a generation. A close zeroes the table, and the next client takes it over. Each word counted its own generations, so they began at 1 again, and both clients' first grabs had the same names. The old completion's pins therefore ended the new client's pins.
A handle was safe, because it is also tied to its lease's key. A pin keeps the decoded name, and so does any call that is held up between decoding a handle and changing its word.

**The fix.** A generation is now the number of the table's refill, and that count goes on across clients. So a name comes back only after 2^29 refills of one table, and then only if the same word is in that very refill.

| Option | Verdict |
|---|---|
| A pin keeps its client's tables alive. | Not built. It leaves the held-up return, which could still vacate a later client's word. It also puts a shared counter into every transfer. |
| The table is never zeroed. | Not built. A closed client would keep four bytes for each page that it ever held. |
| **The table counts, in place of each word.** | In the tree. |

**A wrong step.** The new generation needs no load of the word, so we first wrote it with a plain store. Loom then failed `a_stale_return_spares_the_next_use`, since it lets a CAS on the old value follow that store. Real processors do not, but we kept the model and went back to a CAS for a word that is still occupied.

**What else outlives a client.** Runs, streams, writers and Python's objects hold a `Page` or the client's shared state, and no table's word. A `Page` is checked by its lease's id. Those ids repeat after about four million connects of one process, so a Rust or Python page that is kept for that long after its client's close could pass for a new one. That is from reading, and is not fixed.

**The cost.** A refill now keeps the table's lock while it prepares its words. Only a close shares that lock. Grabs, returns and transfers run the same code as before.

**The tests.** `nothing_that_outlives_a_client_touches_a_later_clients_pages` mixes connects, closes, shared queues and returns from twelve seeds, against a model. `no_slot_of_a_closed_client_is_good_for_the_next_client_of_its_table` has the held-up call and the counts of shared pins. The case `late_write_after_a_reconnect` runs real programs.
