# The pool's settings are copies that merge

**Status:** replaced by [380](380-the-wardens-decide-the-map.md).

## The problem

Limits, evictions and the list of servers must change while the pool runs. There is no coordinator, servers
run no logic, any server may be down, and the command may be killed between any two verbs.

## Where the settings live

The options were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| In the pool file, which every process reloads | A change would take effect only when a file had reached 640 machines, and nobody could know when that was. A removal needs to know. |
| On one server | That server could be neither lost nor removed. |
| On a majority, as a register with a version number | A pool of two could not give up a dead server. Two commands at once would also overwrite each other. |
| **On every server, with a revision on each entry. Readers merge all copies.** | Chosen. A change has taken effect once one server has it, and the rest only spreads it. So a killed command leaves no state that needs undoing. |

A revision is above every revision that its author could read, and is at least the time of day. The clock matters in one
case only: two changes to the same entry, made on different sides of an outage. Nothing about pages depends on it.

A warden writes the merge back to any server whose copy is behind or corrupt, and a format starts a server with the merge.

## How one copy is replaced

A settings word lies beside the ring's counters, so the READ that follows every renewal fetches it for 8 more bytes.
A client posts nothing for the settings until that word changes.

A writer claims the next of four buffers by a CAS, fills it, and makes it current by a second CAS. My first design let a
writer override another's claim at once. Then a slow writer's WRITE could land on a buffer that had meanwhile become current,
and destroy a change that had been confirmed. So a claim now stands for one lease, after which the keep-alive has ended
the claimer's session. The price is that a command which was killed between its two CASes delays the next by 4 s.

## The limit

The cache enforces a limit when it fills a reserve, so a grab does no further work. The first version counted every reserve against
the limit. A client whose whole allowance lay in the reserve of a server that had gone down was then refused by all the others.
I found that by reading the code. 4,000 simulated seeds had not shown it, because the checker excuses a client that may be at its limit.
Now only usable reserves count, and a reserve is trimmed before its server comes back into use. The test is
`a_reserve_on_a_server_that_is_down_uses_up_none_of_a_limit`.

## Checks

    keelring-lab sim --suite operations --seeds 20000
    cargo test -p keelring-lab --test faults operations

The simulator runs the shipped commands during storms, and kills about half of them on the way. Its first 1,000 seeds had 11
failures, all in the new checks themselves:

- An empty seat that a client abandons on a draining server was counted as an eviction.
- A grab that waited while its client was at its limit was counted as having asked in vain.
- A client counted as watching a server before it had heard of that server.

Runs of 10,000 to 20,000 seeds then found three flaws in the system, and three more in the checks. Two of the system's, and one of the checks', are in
[the entry on evicting and removing](59-evicting-and-removing.md). The third was in the cache: a client could be told `Empty` while its own
trimmed reserve was on its way back to the ring. A trim now cancels that finding. The checks had also taken a late CAS on an abandoned seat
for a renewal, and had held refusals to an evicted client against the pool.

The first real-process test recorded an eviction as a cut link, which excuses nothing under 2 s. The checker now has a fault `Evict`.
It excuses only the victim's own lost leases, and holds the return of its pages to the deadline of a crash.
