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

**Fix.** Such a server of the pool file counts as a member until it answers that it is blank, removed or of the client's founding. Lists, and reads of its parcels, fail meanwhile as they do beside a silent server.
A first fix gave up on the server if it was silent at the first attempt, or refused the key. That left the wrong answer in place whenever the server was paused.

Two more rules cover a client whose own file is of no help. A reference to a server that the founding has never heard of is `Unreachable`, and not `Gone`. And a new founding forgets the removed servers. Its settings can come from a removed server's region, which does not know who has had that number since.

**Tests.** `found_a_smaller_pool`, `ask_for_an_unheard_of_server` and `found_beside_a_removed_server` in the simulator's suite `foundings`, with the planted bugs `rival-server-dropped` and `silent-rival-dropped`.

**Cost.** A client cannot tell such a server from the dead address of one that left before the pool was last founded, or that is yet to be added. So a client whose file lists such an address cannot list or close a group, and that address counts against the majority for a new group. It needs the right file. Its pages are not affected.
A reference from a larger pool fails only at its deadline.

## What no client can know

Compare two runs. In the first, a pool has only server 0. That server loses its memory, and is formatted. In the second, server 1 was added before the loss, and the format and the client have the pool file from before the addition.
The pool file is the same in both runs, and so is every byte on server 0, since the loss took its record of the addition. Server 1 could tell, but nobody has its address, and it may be paused, so that it cannot speak up either.
The first run must give the job a new, empty group. So the second does too. The same holds if server 0 serves a region of a trial pool that was made from a copy of that file. [The promises](../docs/promises.md#what-can-lose-data) list this as a limit.

## What is still open

The second founding may have another machine under the healthy server's number. That takes a `server add` with the outdated file, or a blank node at the address of an earlier server that had been added under that number. A client whose file lists the healthy server then takes it for a removed one, and never asks it.

An ordinary replacement looks the same to the client, unless the old address answers. To wait for that answer would stop the lists of every client with an older file, after every replacement. A fix needs pool files that record their founding, and a second connection for one server number. It was not built.
