# A changed route outlived its server

**Found by** an independent test of [an earlier fix](bug-older-files-and-added-servers.md), which caused it.

**How it showed.** A pool file had a new route to an added server. That server was removed, and another joined under its number and its first address. Whoever had that file went on dialling the old route.

**Cause.** A file named a machine by the address under which it had joined, which both servers shared. And the route was put in where an address was dialled, far from the map.

**Fix.** `server add` and `server remove` also write the revision at which each added server has joined, under the key `joined`. A route holds for no server that has joined later. The map now chooses the route in one place, for clients, wardens and commands. So a running client changes over too.

At first that also ended the route to a server that was only grown, as an independent test found. So the key `places` names each region's machine and path, and a later server with the same keeps the route.

Trying both addresses lost, since a stand-in at the wrong one could then be taken for the server.

**What is left.** A new founding knows a moved server by its new address, and the file by its first. So a second move is ignored, as it was before this fix.

**Cost.** Earlier builds refuse a file that has the new keys. A file that lacks them, as after an upgrade, keeps its route for good. To change the route to the second server, edit a file that was written after its addition.

**Test.** `a_changed_route_ends_with_its_server`, with the planted bug `route-outlives-its-server`, and `a_grown_server_keeps_its_route`.
