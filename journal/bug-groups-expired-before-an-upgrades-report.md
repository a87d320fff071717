# Groups expired after an upgrade that was interrupted at its very end

**Found by** an independent test of the operator's tools.

**How it showed.** `keelring upgrade` was interrupted after it had published the last server, and had printed nothing. The jobs stayed stopped. A minute later the repeat had nothing to do, and a group with a keep time of 10 s was empty.

**Cause.** Keep times began once the leader had met every server, and the operator cannot see that moment.

**Fix.** They now also wait until the wardens have heard from a client. The command's last request is the attendance of a client that joins nothing, and a repeat sends it too. If that request fails, the first job's join does the same. So the wire and the log have no new bytes.

| Option | Why not |
|---|---|
| A repeat begins the keep times anew | It can come after they have run out. |
| Only a job's join begins them | Groups would stay for ever in a pool whose jobs never return. |

**What is left.** The command can still be killed between its last request and its report, which is one round trip to the wardens. The wardens forget a client after five minutes. So if a lost server is formatted later than that, the old groups wait for the next client.

**Cost.** One request for each run of the command, which waits for at most 2 s.

**Tests.** `no_keep_time_runs_until_an_upgrade_has_made_its_last_request`, with a planted bug, and the case `groups_expire_after_an_upgrade_that_is_interrupted_late`. The other unit tests of imports now begin with that request, and demand what they did before.
