# A team passes its limit without a leader

**Status:** fixed by [entry 742](742-only-a-count-renews-a-teams-room.md).

**Found by** reading. On real processes, one client then sealed 41 MiB in 20 s under a limit of 4 MiB.

**Cause.** A client may seal the room that the map shows anew every two seconds, because an unchanged count usually means that others have freed as much. Without a leader the count never changes. The client counts for itself only once it is refused.

**Not tried.** A client that has sealed that room under one count could ask the servers, as a hasty seal does with `check_teams`.

**Tests.** The case `team_passes_its_limit_without_a_leader`. The case `team_stays_full_beside_a_silent_server` shows the opposite error.
