# A format founded the pool beside a healthy server

**Who found it.** An independent reviewer of earlier fixes.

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

## Another machine had the healthy server's number

**How it showed.** After such a founding, a `server add` with the outdated file gave the healthy server's number to a third machine. A client with the latest file found the group empty, and was told that its parcels were gone.

**Cause.** The settings said only which machine has a number now. So the client could not tell this from an ordinary replacement, after which it must not wait for the old address.

**Fix.** The settings now remember the last 16 earlier machines of each number, by the hashes of their addresses. After an ordinary replacement, the machine in the client's file is among them.
If that file says that a server was added, and the founding has had only other machines under its number, the number is *disputed*. Lists and closes then fail with `Unreachable`, and so does a read that would have said `Gone` of a parcel under that number. The client needs no connection to the healthy server for this.
Only an added server can be disputed, since no outdated file lacks one of the pool's first servers.

**Tests.** `a_founding_that_gives_a_healthy_servers_number_away_does_not_answer_for_that_server` and the test after it, in `crates/cli/tests/commands/strays.rs`.

**Cost.** The settings grow by up to 65 bytes for each server, as part of format 6. A new client cannot list or close a group if its file has an added server that was replaced before the pool was last founded, or more than 16 replacements ago. It needs the right file. Its pages are not affected.
The fix relies on the file's key `added`, which `keelring server add` writes. Somebody who copies a server's address into another file by hand must copy that key too.

## The outcome

[The wardens](380-the-wardens-decide-the-map.md) now take such a founding over, and bring the healthy server back. The scene is `foundings/outdated-file`.
