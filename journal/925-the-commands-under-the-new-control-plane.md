# The commands under the new control plane

We ported the command's tests to [the plain cold start](712-a-model-of-the-plain-cold-start.md), with their faults unchanged. They found these defects.

| The test's faults | What went wrong | The fix |
|---|---|---|
| An old log lacks an added server, which is paused. | By its code, `recover` would rebuild without that server, although the leader's pool file had it. | A rebuild waits for each silent server of that file. |
| Every copy of the map is damaged. | `limit --save` failed. The pool file's list stood in for the map, and had another history than the regions. | That list refuses no region. |
| The logs and the first server are lost, an older file begins a new pool, and a healthy server's number goes to another machine. | A client with the newer file got an empty list, and `Gone` for an intact parcel. | The client gives no answer for a number whose machine the pool has never had. |
| The only server is replaced within a second, while one warden of three is paused. | A follower found no server that it knew, and restarted itself. That cost the majority, in 1 run of 20. | It first reads the map through its pool file, and restarts only if that leads nowhere. |

**A wrong guess.** We first took the third case for a leftover of the deleted design. But an operator can still begin a second pool when no server in the file shows the first.

**What stays open.** A client's list does not wait for a server of its file whose number the new pool has never used. `status` and `audit` do fail for that server.

**What got stricter.** A rebuild from an empty log flags new groups if any server was ever removed, even an empty one. The map no longer records what a removal has cost, and `keelring group accept-loss` ends the flag.

`recover` succeeds with a warning while a blank server awaits its format. It first failed then, but a repeat would not have helped, and the leader formats a rebooted server by itself.
