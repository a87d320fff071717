# Commands believed a server that had missed a change

**How it showed.** The [independent check](runs/history-check-of-216e394.md) paused one server after another around an operator's commands. In the first two cases, a new client
with an older pool file wrote a page on a removed server, was told that the write had succeeded, and then lost the page.

1. `format --server 1` reached only a removed node that had restarted. It took the settings from there, and server 1 then vouched for that node.
2. An orderly removal succeeded while another server was paused. That server later let an operator or a warden format the removed server back into use.
3. `limit`, `server drain` and `server add` reached only a removed node that had restarted, and said that the change had taken effect.
4. A limit was confirmed although only one server of three had stored it. It was lost with that server's memory.

**The cause.** Clients ask whether a restarted node has caught up, but commands did not. And a lending server that has caught up is believed to know of every removal, which only a forced removal made sure of.

**The fix.**
- A format marks its server as caught up only if a lending server that has caught up gave the settings, or if no server was silent. Otherwise the server catches up later, as a restarted one does.
- Every removal needs every lending server. Each of them has the drain before the removal is stored anywhere, so a command that dies halfway leaves no server that calls the removed one a lender.
- A change is refused if only nodes that have not caught up answer, and another server is silent. `keelring server confirm` overrides that.
- A limit is confirmed only when half of the servers have stored it. After the error it may be in force all the same, and the command can be repeated.

**The tests.** The four scripts of `MINORITIES` in [`foundings.rs`](../testing/sim/src/suites/histories.rs) show one case each, and each has a planted bug.
Two older tests expected the old behaviour. `set_limits_together` still demands that a limit on one server of three lasts, but now also that it is not confirmed.
`settings_outlive_a_killed_writer…` now expects the refusal by a lone restarted node, and confirms that node before it goes on as before.

**The cost.** These commands are refused in more outages than before. Clients' calls are unchanged.

Half of a pool of two is one server, so the fourth case remained there. That has [a fix of its own](bug-one-copy-was-confirmed.md).
