# `evict` said that the pages were back although a server did not answer

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** By reading the code, and then in a test: with one of two servers down, the command ended with "The pages are back" and exit code 0.

**Cause.** It waited until no server showed the client, and a server that does not answer shows nobody.

**Fix.** If a server did not answer that last look, the command says which, and that the pages there come back later. It still exits with 0, as other commands do whose change is in force although a server has missed it.
A first version exited with 1. `scripts/outsider changes` then repeated the command, found nobody left to evict, and failed.

**Test.** `evict_does_not_say_that_the_pages_of_a_silent_server_are_back`, in `crates/cli/tests/commands/changing.rs`.

**Cost.** None.
