# A format founded the pool beside a healthy server

**How it showed.** One of two servers had lost its memory, and was formatted. The other was healthy, but the format did not read its settings, for one of two reasons. It had another key, as in the middle of a change of keys. Or it had been added, and the operator's pool file was older than that.
The pool then had two foundings, and commands believed that of server 0. In the first case they called the healthy server a stray, and advised a forced format. In the second, `status` left it out and succeeded.

**Cause.** Only a silent server stopped a founding, although a node that refuses a session says just as little. And between two foundings of equal standing, the lower server number decided.

**Fix.** No pool is founded beside a node that refuses the formatter. Between equal foundings, a command believes the one that has heard of more of the servers that answer. So with the latest pool file, `status` blames the server that was just formatted, and `format --server N --force` brings that server back into the pool.

**Tests.** `no_pool_is_founded_beside_a_server_that_refuses_the_key` and `a_founding_from_an_older_file_does_not_hide_a_server_that_was_added`.

**Cost.** After a power cycle, every node must accept the formatter's key and release before any server is formatted.

## What is still open

A format whose pool file lacks the healthy server cannot know of that server, and still founds the pool. Until an operator mends that, a new client follows the founding that answers first, and the new founding does not list the healthy server.
Such a client is told that parcels there are gone, and finds its group empty. Nothing is destroyed. The same happens while a node serves a region of a smaller pool that was made from a copy of the pool file.
A fix would make a new client ask each server of its pool file that the settings have never heard of, before it takes its first seat. That has not been tried.
