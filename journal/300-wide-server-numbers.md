# 300. Wide server numbers

**Status:** stands.

## The problem

A pool could have 32 servers, and the large pool needs 64 for its curves and 1,024 in its formats. The number 32 was in the lease id, in four bit masks, in about twenty arrays, in the settings, in a group's record and in a parcel's reference.
Raising the constant alone would have made each review of the reserves clear two arrays of 1,024 entries, and each client fill 1,024 caches at its start.

## The lease id

C's handle has a 32-bit `lease`, and a lost lease is replaced by one step on a word that holds two ids. So the id stays 32 bits, of which the server now takes ten.

| Option | Verdict |
|---|---|
| Take five bits from the client's number. | A process could open 32 clients in place of 1,024. That breaks documented programs. |
| Make the id an index into a table of the process. | `Page::server` would need a load from memory, which a thread that has just woken pays for with a walk of the page tables. On paper only. |
| **Take five bits from the serial number, and count it for each server.** | Chosen. |

There were 131,072 serial numbers for all of a client's servers, and there are now 4,096 for each. A page that a program kept through a whole lap of lost leases would pass for a new one, which was true before too.
A client now closes itself after 4,095 losses on one server, which take over four hours of nothing but losses. So it never repeats an id.

## Sets and tables

`ServerSet` is an exact set of 128 bytes. A summary of eight bytes would have kept `Error` small, but the Spark adapter and `read_parcels` act on `contains`, and a refusal must not allocate. C keeps a refusal in one word for as long as it has servers below 60, or at most six others. Otherwise it writes the text at once.

`ServerTable` has the first 32 entries in place, as the arrays had, and allocates further blocks of 32 when they are first used. The process's table of current leases grew from 0.5 to 16 MiB of address space. A client now touches only the entries of its own servers.

## References and groups

A reference keeps its 32 bytes. The server got a second byte from the magic number. A format's hash is never zero, so zero is kept for parcels that can move. References of format 7 are still decoded.

A group's record has a word for each server, and every lookup reads it. At 1,024 servers that is 8 KiB for each entry, and 128 MiB on a large server. The wardens are about to replace those records, so they were not widened.
A join in a pool with a server numbered 32 or higher fails with `TooManyServers`. Parts keep their bytes, so an upgrade need not rewrite them.
