# A restore brought back the parcels of an ended group

**Outcome.** The age marks and their witnesses have since been deleted, with their tests and what was open here about restores. [Decision 310](310-ask-the-hypervisor.md) says why.

**How it showed.** An independent check by history had a command or a warden end a group, and then restored the server's machine with its RAM to just before that. A new client read the parcel, and nobody refused the server.

**The cause.** Only the commits of a client's own seat left [age marks](bug-restored-server-answered.md#a-machine-that-is-restored-with-its-ram). An ender frees the parts through a borrowed seat.

**The fix.** An ender leaves a mark when it gives that seat up. A client delivers the mark like its others. A warden or a command opens a session with two other servers for it.

**The test.** `raise_an_ended_group` in the simulator's suite `restores`, with the planted bug `ender-leaves-no-mark`, and a test of the command in `crates/cli/tests/commands/restored.rs`.

**The cost.** A warden opens up to two brief sessions for each tick in which it ends groups. `group end` waits about a second longer for each silent server. As with any mark, an ender that dies at once leaves none.
