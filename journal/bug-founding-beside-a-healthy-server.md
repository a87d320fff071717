# A format founded the pool beside a healthy server

**How it showed.** One of two servers had lost its memory, and was formatted. The other was healthy, but the format did not read its settings, for one of two reasons. It had another key, as in the middle of a change of keys. Or it had been added, and the operator's pool file was older than that.
The pool then had two foundings, and commands believed that of server 0. In the first case they called the healthy server a stray, and advised a forced format. In the second, `status` left it out and succeeded.

**Cause.** Only a silent server stopped a founding, although a node that refuses a session says just as little. And between two foundings of equal standing, the lower server number decided.

**Fix.** No pool is founded beside a node that refuses the formatter. Between equal foundings, a command believes the one that has heard of more of the servers that answer. So with the latest pool file, `status` blames the server that was just formatted, and `format --server N --force` brings that server back into the pool.

**Tests.** `no_pool_is_founded_beside_a_server_that_refuses_the_key` and `a_founding_from_an_older_file_does_not_hide_a_server_that_was_added`.

**Cost.** After a power cycle, every node must accept the formatter's key and release before any server is formatted.

## A new client missed the healthy server

**How it showed.** A format whose pool file lacks the healthy server cannot know of that server, and still founds the pool. A new client with the latest file was then told that parcels on the healthy server were gone, and found its group empty. The same happened while a node served a region of a smaller pool that was made from a copy of the pool file.

**Cause.** The client follows the founding that answers first. It took a server that this founding had never heard of for one that was removed, whatever that server answered.

**Fix.** Such a server of the pool file now counts as a member until the client's first attempt to reach it has ended. `connect` already waited for that attempt. If the region is of another founding, and does not say that it was removed, the server stays a member that cannot be used. Lists, and reads of its parcels, then fail as they do beside a silent server. That ends when the node answers with a blank region, or with anything else that is no rival.

**Tests.** `found_a_smaller_pool` in the simulator's suite `foundings`, with the planted bug `rival-server-dropped`.

**Cost.** A client whose pool file names a forgotten node, which still serves a region of an earlier founding, cannot list or close a group, and that node counts against the majority for a new group. If that node is stopped, the client must connect again. Its pages are not affected.

## What is still open

The format still founds a second pool. A client still misses the healthy server if its own pool file lacks that server, or if the server does not answer the client's first attempt, or refuses its key. The client cannot tell such a server from the dead address of one that left before the pool was last founded, and to wait for that would stop every list of a client with an older file.
