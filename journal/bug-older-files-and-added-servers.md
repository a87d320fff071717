# Pool files and added servers

**Found by** an independent test of the operator's tools.

## No file changed the route to an added server

**How it showed.** A server was grown, and later got another address. Its intact parcels could not be reached, whatever the pool file said.

**Cause.** An older file may have another machine under an added server's number, so the map's address always won.

**Fix.** The file's `machines` says which machine it means. If that is the map's, the file's route wins, as it does for a founding server.

**Cost.** A machine is known by the address under which it joined. That alone [was not enough](bug-route-outlived-its-server.md).

**Test.** `a_pool_file_changes_the_route_to_an_added_server`, with a planted bug.

## Lists failed after 17 replacements

**How it showed.** After 17 further machines had had one number, a client whose file named the first could list no group.

**Cause.** The map remembered 16 machines of each number. A client takes a machine that the map lacks for a sign of another founding.

**Fix.** The numbers share one history of 4,096 machines, which takes at most 20 KiB of the map. Trusting any machine once a history is full was rejected, because it turns an error into a wrong list. A map is finite, so a file that has missed over 4,096 replacements must still be replaced.

**Test.** `a_number_remembers_its_last_machines_through_any_removal`, with a planted bug.
