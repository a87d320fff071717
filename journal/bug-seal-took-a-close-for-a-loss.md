# A seal took a close for a loss

**Who found it.** That was not recorded.

**How it showed.** A group was closed, another server died, and a member that had noticed neither sealed a page. It got `PartlyLost`, although nothing was lost.

**The cause.** A close that reaches every entry leaves no tombstone. The member found no entry on the servers that answered, and the silent one might have had the group's last.

**The fix.** A member that sees no live entry cannot tell the two apart, so the seal fails with `Busy(Unreachable)`. It gets `GroupEnded` once that server answers.

**The test.** `seal_after_a_close` in the simulator's suite `groups`, which failed before the fix.

**The cost.** None.
