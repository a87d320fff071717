# `evict` said that the pages were back although a server did not answer

**How it showed.** By reading the code, and then in a test: with one of two servers down, the command ended with "The pages are back" and exit code 0.

**Cause.** It waited until no server showed the client, and a server that does not answer shows nobody.

**Fix.** If a server did not answer that last look, the command says which, and exits with 1. The eviction itself stands.

**Test.** `evict_does_not_say_that_the_pages_of_a_silent_server_are_back`, in `crates/cli/tests/commands/changing.rs`.

**Cost.** A script sees exit code 1 where it saw 0. With `--no-wait` it still sees 0.
