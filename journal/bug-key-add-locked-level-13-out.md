# `key add` wrote a file that level 13 could not read

**Who found it.** An independent test of the fixes to the operator's commands.

**How it showed.** While the nodes of a pool of level 13 were down, `key add` wrote `old_operator_key`. No node or warden of level 13 started with that file.

**The cause.** The command took a pool whose servers could not be read for a new one, which would get level 14.

**The fix.** The operator's key is replaced only if a server shows that the pool has level 14. Otherwise it stays, and the command says so.

**The cost.** A change of key in a stopped or unformatted pool of level 14 keeps the operator's key. To replace that, change the key again while the pool runs.

**The tests.** The case `key_add_locks_level_13_out`.
