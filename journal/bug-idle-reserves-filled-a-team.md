# Idle clients' reserves filled their team

An independent test of the operator's tools found it. Eight clients held one page under a limit of 10,000, and many grabs gave `OverLimit`.

**Cause.** Each client filled its reserve from the team's whole room, and reserves count.

**Fix.** The reserves of all a server's clients aim at a quarter of the team's room while those are busy, and at 2.35% while they are idle. Sending the reserves' sizes to the leader would not do, since a client writes those only as it commits.

**Cost.** A client of a nearly full team has a small reserve or none, so more of its grabs are cold. Reserves still count, so a grab of almost all the room can be refused.

**Test.** `idle_clients_leave_most_of_their_teams_room`.
