# Copies stayed uncounted after a warden's move

**Who found it.** An independent test of an operator's chores.

**How it showed.** A machine with a node and a warden died, and the repair ended. After `keelring warden move`, `status` said that the wardens were counting, until the dead server was removed.

**The cause.** The move is a cold start. The count waited for every server's survey, although the marks had proved that the log has every share.

**The fix.** The count waits for the same servers as a list does.

**The cost.** None.

**Tests.** The case `copies_stay_uncounted_after_a_warden_move` is now a guard.
