# One panic of the application's logger cost a client its pages, and nobody told it

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A Rust logger panicked once, as `eprintln!` does on a closed pipe, when a node restarted. The client's pages on that server were reclaimed.
Its calls there said `Busy` for ever, and never `LeaseLost`.

**The cause.** The record was logged inside the server's driver. The runtime caught the panic and dropped that task, and nobody looked at the task before the client closed.

**The fix** has three parts.
- The client, the warden and the transports log through `shield_log`, so a panic of the logger costs only the record.
- If a driver, the timers or another lasting task of a client panics for any other reason, the client closes itself and logs that. Its calls then give `Closed`.
  Starting the driver again lost, because a panic may leave the cache and the ledger at odds.
- A warden starts a new thread in place of one that has died.

**The tests** are in `crates/keelring/tests/panics.rs`. All four fail without the fix.

**The cost.** A bug in one server's driver now costs the client its pages on all servers. A memory node that an application runs inside its own process still logs without the shield.
The command's nodes use Keelring's own logger.
