# `keelring up` wrote its key into another user's file

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** Another user left the pool file of a dead local pool in a shared folder. `keelring up` replaced the file, and that user could read the new key.

**The cause.** A pool file that is replaced keeps its owner and mode, so that services can still read it. That is wrong for a new pool.

**The fix.** `up` refuses another user's file, and takes no keys from one while it runs. It removes a leftover of its own user.
`up` and `init` write with `Pool::save_new`, which makes a private file and fails if one has appeared meanwhile.

**The test.** `up_gives_its_key_to_no_reader_of_an_earlier_file` in `crates/cli/tests/commands/intruders.rs`.

**The cost.** None.
