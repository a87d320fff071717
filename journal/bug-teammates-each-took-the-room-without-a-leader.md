# Teammates each took the room without a leader

**Status:** open. The attempt below was undone, and [its code](teams-and-turning-puts.patch) is kept here.

**Found by** reading, when [grants](1083-grants-share-a-teams-room.md) were made. With the warden down, eight clients on real processes then held several times their team's limit as plain pages.

**Cause.** A client that got no answer to its wish had no ceiling at all. Each then took all the room that the map's last count had left. [The tally](1280-a-client-tallies-its-team.md) bounds only sealed pages.

**The attempt.** The ceiling stays, and the client answers its own wish. It reads the seats and the groups' counts on the servers with which it has sessions. It gives itself its need if that fits, and beyond that a quarter of the room divided by the number of the team's clients. It also counts all servers in the background until a leader is back, as a refused client already did.

We rejected a fixed share of the room for each client. One hungry client among idle ones would be refused far below the limit, and grabs would then need a warden after all.

**Figures.** The eight clients of the case held 16,384 pages under a limit of 2,048, and now hold 2,112.

**Cost.** Without a leader, each step of a client's growth waits for a few round trips, which read every seat in use on its servers. Each client that has grown also counts all servers, every 2 s in a small pool and more seldom in a large one. With a leader, nothing changes. We did not time this.

**What it left.** Grabs that begin within one reading of each other do not see each other. In a large pool, pages on other servers show only in the background's count. So do those on a server whose reading takes over 450 ms.

The readings made three older planted bugs harmless in their scenes. `client-keeps-no-tally` and `time-renews-an-allowance` have other scenes now. `tally-misses-teammates` and `time-renews-an-allowance` now also turn the readings off, so they test the rules that remain when those come too late.

**Its tests.** `without_a_leader_teammates_do_not_each_take_the_room`, and the case `team_of_many_passes_its_limit_without_a_leader`.

**Why it was undone.** An independent test found two refusals of plain use without a leader. Four clients that took turns with 60% of their limit had a third to a half of their grabs refused, for pages that had been returned. And 12 of 71 grabs gave `Busy` beside a paused server, against 1 of 94, since a reading waits for every session. Grabs must need no warden, so that is worse than a limit that is passed. Two older planted bugs had also become weaker.
