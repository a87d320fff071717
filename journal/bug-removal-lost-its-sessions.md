# A distant removal lost its own sessions

**How it showed.** An independent tester of the fixes to groups removed servers from 20 or 50 ms away. The command failed with an expired session, and could advise `--force` for a healthy server. A second run succeeded, and nothing was lost.

**The cause.** A removal visits the other servers in turn, and waits before it starts over. The keep-alive ended the sessions that it left idle meanwhile.

**The fix.** A removal reads a word in each of those sessions every 450 ms.

**The test** is `remove_from_afar` in `suites/groups/guards.rs`.

**The cost** is those READs.
