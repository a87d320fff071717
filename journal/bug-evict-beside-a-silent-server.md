# `evict` said that the pages were back although a server did not answer

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** By reading the code, and then in a test: with one of two servers down, the command ended with "The pages are back" and exit code 0.

**Cause.** It waited until no server showed the client, and a server that does not answer shows nobody.

**Fix.** If a server did not answer that last look, the command says which, and that the pages there come back later.
For a while it still exited with 0, although the guide promised 1, so a script could not tell that pages were missing. Two independent testers of the operator's tools found that.
It now waits 10 s for the silent server, and then exits with 1. The wait covers a node's restart. Without it, a script that repeats the command would find nobody left to evict.

**Test.** `evict_does_not_say_that_the_pages_of_a_silent_server_are_back`, in `crates/cli/tests/commands/changing.rs`.

**Cost.** Beside a server that stays silent, the command takes 10 s longer.
