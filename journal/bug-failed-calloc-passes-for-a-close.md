# A failed calloc passes for a close

**Status:** open.

**Who found it.** An independent test of the C library under a limit on its address space.

**How it shows.** The manual says that the process aborts if `malloc` fails inside the library. But it lived on. Its grabs and returns gave `KEELRING_CLOSED`, and its close gave `KEELRING_UNREACHABLE`. Release 80dc559a has it too.

**Cause.** The background thread panics in bytemuck, which ends only that thread. By reading, the caller is `zeroed` in `crates/protocol/src/client/cache/sync.rs`. We have not tried a fix.

**Tests.** `failed_calloc_passes_for_a_close`.
