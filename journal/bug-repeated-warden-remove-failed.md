# `warden remove` failed when it was repeated

**Who found it.** An independent test of the operator's chores.

**How it showed.** Once the removal had finished, the same command said that the pool lists no such warden.

**The cause.** No list keeps a removed address, so a repeat looks like a typing mistake.

**The fix.** If the list has ever been changed, an address that it lacks is no error, and the command warns that this warden is not among the present ones. The pool's first list still refuses it.

**The cost.** After the first change of the list, a mistyped address gives a warning and exits with 0.

**The tests.** The case `repeated_warden_remove_fails`.
