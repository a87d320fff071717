# Two additions gave two machines one number

**Who found it.** The [independent check](runs/history-check-of-5e5ad6e.md) of commit 5e5ad6e.

**How it showed.** A `server add` succeeded while one of two servers was paused. A second add, with an older pool file, reached only that other server and took the same number. When the copies of the settings met, the later addition won. The first machine dropped out of the pool with its pages and parcels. The same happened with every node answering, if the only server that knew of the first add had been wiped and formatted.

**Cause.** A change takes effect once one server has stored it, which is sound only for changes that can be merged. Two additions under one number cannot.

**Fix.** After its format, an addition reserves its number on every member, one after the other, and only then lists the new server. The first member decides between two additions. A machine lends nothing until all members have its reservation, so any one member that keeps its memory protects the number. A majority would not do, since a wiped server is formatted with what any one other server knows. Draining servers count too, since two operators can disagree about who is draining.

A reservation is the record of the new server's format, which names the node's machine and region. The settings had such records already.

**Tests.** The simulator's suite `additions` cuts each of two commands off from one server, at any of its connections. The commands run in turn, side by side, or around the wipe of a server. The planted bugs are `number-is-reserved-on-one-server` and `reserved-number-is-taken`.

**Cost.** No machine can be added while any server is silent or blank. A dead server must be removed before its replacement is added. Calling off a drain is not affected. An addition takes one more session with each server. If it stops between reserving and listing, and is never repeated, one of the 32 numbers stays reserved until the pool is founded again. The formats are unchanged, but an older `keelring` command does not honour reservations.
