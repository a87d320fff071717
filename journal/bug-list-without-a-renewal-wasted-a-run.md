# Two short pauses cost a lease, if the one list between them renewed nothing

**Found by** seed 11 of `leases/train-of-a-waiter`, under [a change of timing](bug-kept-page-outlasted-its-caller.md#a-failed-attempt-to-undo-it). A campaign then found 13 in 600 fresh seeds without that change.

**How it showed.** The client is 20 ms away.

    67.75  a commit renews the lease
    67.78  the client posts the FAA that leaves the wait list, and is paused for 2 s
    69.78  it sees that it was skipped, posts the FAA that takes the first back, and is paused for 2 s
    71.88  a warden fences it

**Cause.** [An earlier fix](340-a-guess-extends-no-channel.md#two-lists-in-a-row-that-renewed-nothing) put a renewal between two particular lists. A later fix added a third list.
We then began two pauses at random moments of a busy client's work, and 6 of 64 seeds lost a lease. Three woke to leave the wait list after a seal or a free, and three to undo a merge's claim.

**Fix.** The wait list's steps and every removal of owner tags now get a renewal beside them if the client has been held up. The seat's other steps already had one. The special renewal is deleted.
We first renewed beside them whenever a renewal was overdue. A far client then missed its turns, in three seeds of `turns/far-caller-that-gives-first`.

**Cost.** A look at the clock for each such list, on the background thread.

**Tests.** The scenes `leases/short-trains` and `leases/train-of-a-waiter`, with the planted bugs `undo-wastes-a-run` and `poll-wastes-a-run`.
