# A drain silently stopped all puts of pairs

**Who found it.** An independent test of the operator's chores.

**How it showed.** The only server of one of two racks was drained. Every put with two copies then failed, the drain never ended, and `doctor` had only good lines.

**The cause.** `server drain` refused only the last lending server, and nothing looked at the racks that lend.

**The fix.** `server drain` refuses if the server has pairs and only one rack would lend without it. `--force` overrides that. A server that cannot be used is exempt, since it gives no copies anyway and must be drained before it is given up. Whenever a drain has left one rack, the commands and `doctor` say so.

**What remains.** The check is the command's, so `admin::drain_server` does not make it, and two drains at the same moment can both pass. A job that begins to put pairs after the drain gets an error, as in any pool of one rack.

**The cost.** One more request to the wardens. A script that drains one of two servers beside living pairs needs `--force`.

**The tests.** The case `drain_silently_stops_two_copies`.
