# A broken session left a group's count too low

**How it showed.** A reviewer suspected it, and a script confirmed it. After a session broke in a seal or a free, `status` showed too few pages for the group, and its limit let too many in.

**The cause.** The count changes by FAA. A seal's FAA was never repeated, and a free's was repeated even if it had landed.

**The fix.** No client can learn whether an FAA has landed. So after such a break the client reads the group's parts on that server, and sets the count by CAS. It does so only while no part of the group moves, and otherwise tries again at growing intervals.

**The test.** `break_a_move` in the simulator's suite `groups`, which failed before the fix.

**The cost.** A break in a seal or a free costs about as much as one list of that server. A client that dies still leaves the count too low, as [the guide](../docs/parcels.md#for-operators) says.
