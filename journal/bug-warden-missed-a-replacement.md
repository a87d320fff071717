# A warden missed the replacement of its last server

**Who found it.** An independent tester of the operator's tools.

**How it showed.** A script added a server to a pool of one, removed the old server, and stopped its node, all within a second. The warden ran on and watched nothing, so a killed client's pages were not back after 20 s.

**The cause.** A warden has no seat, so no removal waits for it. It learns of new servers only from those that it knows, and reads only the keys of its pool file again. A client that is paused past its lease is stranded in the same way, and gets errors.

## The fix

The tester's patch has a warden that reaches no server merge the settings of the servers in its present pool file. It was not taken, because nobody had checked that it cannot spread [a removal from a replaced region](bug-confirm-lent-a-replaced-region.md), which would lose pages.

Instead, `keelring warden` executes itself again when no known server answers and its pool file lists other servers. It then believes nothing that a new warden would not.
Its directory is unchanged, so to the other wardens this is an ordinary restart. The test is in [`wardens.rs`](../crates/cli/tests/commands/wardens.rs).
