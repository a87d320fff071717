# An outdated pool file founded a second pool

**Who found it.** An independent review of the documented limits.

**How it showed.** A server was added, and a job's parcels landed on it. The first server lost its memory while no warden ran, and got a plain `format` with the earlier pool file. Clients with that file found the job's group empty.

**Cause.** Any format founded a pool if no server of its file could be used. [We had proved](bug-founding-beside-a-healthy-server.md#what-no-client-can-know) that a format cannot know of the added server. But that proof assumed that the format must succeed.

**First fix.** `init` wrote a time into the file, a day ahead, until which it founded a pool without `--force`. For that day an early copy still founded a second pool, and a file without an id always did.

**Fix.** An early copy beside blank servers equals a first format on another machine, byte for byte. So one of the two had to go, and the loss weighs more. Only the very file that `init` wrote founds a pool by itself. A note beside it says so, and names its own inode and birth, so that no copy of the folder has that right. The first format removes the note, and so does any command that finds the pool formatted. Every other file needs `format --new`, which unlike `--force` destroys nothing.

| Option | Why not |
|---|---|
| A note in the file after the first format, and nothing else | The guide copies the file to every machine before that format, and Kubernetes's secret is read-only. |
| The pool file names its own inode | Most editors replace the file. |
| A note on each server's disk | A node has no disk. |
| A new id at each later founding | Every client would need a new file after a power cycle, and a read-only file cannot take it. |

**No clock decides between regions.** Returning wardens took a region of another founding on another path if its format's revision, which is its operator's clock, was the higher. They now demand the same proof as on the same path: the header names the last format, or the node's present run has seen the format. Otherwise they refuse the region, and erase nothing.

**What is left.** `--new` and `--force` are the operator's word. If a copy has founded the pool with one of them, the original keeps its note until a command uses it. Any file finishes a format that was cut short.

No rule can take the note from the original. In one run, `init` is followed by the first `format`. In the other, a copy on another machine has founded the pool and added a server in between, and the first servers have lost their memory. The original's machine took no part in that, and every server that it knows is blank in both runs. The first format must succeed, so the second does too. Demanding `--new` in both would break the guide's steps, and the operator who types it knows no more. The case is `original_file_founds_a_second_pool`.
[A patch](first-format-needs-new.patch) makes that demand, and the case then holds. It also stops every script that runs `init` and a plain `format`, so it is not applied.

**Cost.** `format` needs `--new` with a copy of the file or one that was written by hand, and after all servers have lost their memory with no warden to format them. A moved region whose node restarts before the wardens return is refused, whatever the clocks say.

**Tests.** `only_a_new_pool_file_founds_a_pool_without_force`, with the planted bugs `outdated-file-founds-a-pool` and `copied-note-founds-a-pool`.
