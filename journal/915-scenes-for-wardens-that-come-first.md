# The simulator's scenes, for wardens that come first

The suite `foundings` tested pools that existed before their wardens. It is now `histories`, and puts the same faults to
[the new control plane](712-a-model-of-the-plain-cold-start.md). Where wardens on old or empty disks used to adopt the pool,
a scene now demands that they decide nothing, runs `keelring recover`, and then demands what it did before.

## What the ported scenes found

| Scene | Fault | Fix |
|---|---|---|
| `histories/old-disks`, 3 of 40 seeds | A rebuild reads the servers twice. One that came back in between counted as heard, but its newer map was not taken, and a confirmed limit was lost. | The rebuild starts over when a server has a later map than the one that it found. |
| `histories/lonely-map`, 2 of 8 | Wardens with no log took no server for ahead, since every region is of another history than theirs. So that fix did not apply to them. | A server is also ahead if its map's revision is higher. |
| `histories`, 30 seeds | A format with an outdated, shorter pool file began a second pool beside healthy servers. | The leader reads the servers of its own pool file before it begins a pool. |
| `leases/one-narrow-queue`, 43 of 300 | See below. | See below. |

A second pool is still begun if the other servers are silent and the command's file lacks them, or if both files lack them. Its clients never use those servers.

## Turns on a link that has not been measured

A session waits for its turn on a narrow link only until all bytes on that link have had time to cross. It judged that time by its allowance, which
starts at that of a wide link. So a new client's sessions gave up after about 180 ms, and put up to 1.2 s of batches and scans into the queue together.
The flaw is older than the new control plane. Renewals were already a second late, and none of 300 seeds broke a session. The first read of a map
that is never empty, and the longer join, moved the same lists close enough together to break one.

A session that has made no long round trip now assumes the least allowance for that wait. With this change alone, none of 400 seeds fails.

## A guard that became redundant

An addition used to check whether another had overtaken it after its reservation. A format is now published only after its commit, so the overtaken
addition's second survey always finds a changed format word, or its claim loses its CAS. No scene could catch the check's absence, and it is gone.

## Wrong guesses

A new pool's server was drained by nobody, and a forgotten format was recorded by nobody. Both looked like faults of the leader. Both were the simulator's late copies of
requests, which outlived the wardens' disks. Such a copy now never reaches the wardens of a later pool.
