# Python's `read_parcels` aborted the interpreter when memory was short

**How it showed.** A process with a limit on its address space asked for more bytes than fit. It died of `SIGABRT`, where `read_parcel` raises `MemoryError`.

**The cause.** The buffers were Rust vectors, whose allocation aborts when it fails. A reader's `readline` grew its line in the same way.

**The fix.** Both reserve their memory with a call that can fail, and raise `MemoryError`. So does the copy into a `bytes` object. A reader keeps its position.

**The tests** are `test_reading_more_than_fits_in_memory_raises` and `test_a_line_that_does_not_fit_in_memory_raises`.

**The cost.** `read_parcels` now fills its buffers with zeros itself, which is one more pass over them. `read_parcels_into` is unchanged.
