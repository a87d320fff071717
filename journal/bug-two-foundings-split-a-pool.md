# Two foundings split a pool

**The symptom.** A forced format was killed and run again under a running warden, and a second warden started at once. In [one pool of 36](runs/history-check-of-copies.md#what-is-open), `keelring limit` then named another founding.
We repeated that in 96 pools of two servers, and kept the logs. One failed, and stayed so.

**The cause.** The repeated format finds no usable server, so it founds a new pool, with empty rolls. The old leader takes that pool's servers over one by one, if their maps show no warden.
The new warden sees the empty rolls, begins a history of its own, and adopts the pool. A second later the two meet, and one history is set aside.

In the failed pool, the old leader had got server 1, and the new one server 0. The old leader survived. It refused server 0, whose map other wardens had made. And it follows another founding only when it has lost *every* server.

**The fix.** Two maps that record the same format of a server are of one pool, whatever their foundings. The later revision wins, for the leader and for clients alike. The leader either adopts that map, or takes the remaining servers over.
The decisions of the losing map are lost, as those of any history that is set aside.

| Other option | Why not |
|---|---|
| Take all servers over in one commit | They are formatted at different times, and one may be silent. |
| Always overwrite the other map | A client that had read it would never accept ours. |

**That fix was not enough.** Its scene passed, but 2 of 144 real pools still split. By the code, formats that run side by side can leave a map that lacks the other server's format, so the two maps share none.
The leader now also takes a region over if it has taken another whose header names the same founding.

At first that rule asked for a foreign map on the region, and 10 of 288 pools split beside a build, and then 2 of 144. The new wardens can adopt the *old* leader's half-finished map, and leave a branch of that.
With the headers alone deciding, none of 144 pools split beside those last ones, and 0 of 288 more. Both later causes are inferred, since we kept no failed region.

The scene `foundings/rival-wardens` has the first two cases, each with both orders of revisions. The third has no scene.

## A warden lost its directory

Without an id in the pool file, the default directory was named after server 0's address, which a removal erases. Any other address can go in the same way, and the key can change too.
The name alone would give two such pools on one machine the same log. So the directory now has a list of the pool's servers, which the warden keeps up to date. A warden takes the directory that lists any server of its file.
