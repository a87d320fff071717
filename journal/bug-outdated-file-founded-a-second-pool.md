# An outdated pool file founded a second pool

**Who found it.** An independent review of the documented limits.

**How it showed.** A server was added, and a job's parcels landed on it. The first server lost its memory while no warden ran, and got a plain `format` with the earlier pool file. Clients with that file found the job's group empty.

**Cause.** Any format founded a pool if no server of its file could be used. [We had proved](bug-founding-beside-a-healthy-server.md#what-no-client-can-know) that a format cannot know of the added server. But that proof assumed that the format must succeed.

**Fix.** Only a new file founds a pool without `--force`. `init` writes `new_until`, which is a day ahead, and the first format removes that key from its own file. A wrong clock changes only whether the format asks for `--force`.

| Option | Why not |
|---|---|
| A note in the file after the first format, and nothing else | The guide copies the file to every machine before that format, and Kubernetes's secret is read-only. |
| Only the very file that `init` wrote may found | The guide formats from any machine, and in Kubernetes from a pod. |
| A note on each server's disk | A node has no disk. |
| A new id at each later founding | Every client would need a new file after a power cycle, and a read-only file cannot take it. |

**No clock decides between regions.** Returning wardens took a region of another founding on another path if its format's revision, which is its operator's clock, was the higher. They now demand the same proof as on the same path: the header names the last format, or the node's present run has seen the format. Otherwise they refuse the region, and erase nothing.

**What is left.** For a day after `init`, a copy from before the first format still founds a pool. That run equals the guide's own, byte for byte. So does a file that was written by hand without an `id`, and any file while one of its servers has an unfinished format. `--force` founds a pool with the same id.

**Cost.** `format` needs `--force` after all servers have lost their memory with no warden to format them, and if it first runs more than a day after `init`. The first format rewrites its pool file, which drops comments. A moved region whose node restarts before the wardens return is refused, whatever the clocks say.

**Tests.** `only_a_new_pool_file_founds_a_pool_without_force`, with the planted bug `outdated-file-founds-a-pool`.
