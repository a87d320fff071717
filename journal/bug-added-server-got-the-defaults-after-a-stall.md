# After a short stall, an added server got the default lease

**Who found it.** An independent test of the fixes to the operator's commands.

**How it showed.** The nodes stalled for 1.4 to 2 s as `server add` began. The new server got a lease of 30 s in a pool of 600 s, with no warning.

**The cause.** [An earlier fix](bug-doctor-waited-for-a-silent-server.md) looked for the settings only on the servers that had answered the command's first look. With none of those, the command took the defaults.

**The fix.** It then asks all servers again, and after those the wardens, as `format` does. If nobody can tell, it demands the flags.

**The cost.** None while any server answers the first look.

**The tests.** The case `add_after_a_short_stall_gets_the_defaults`. Load can make the stall miss the first look, which cannot fail the case.
