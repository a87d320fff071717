# A third test of the operator's tools, at 8cd8b781

An independent tester ran the unchanged programs of commit 8cd8b781 as separate processes over TCP. Each find in the table repeated, and went away when its trigger was left out.

## What was found

| What happens | The cause |
|---|---|
| A pool grows from one server to three, or most of its servers are replaced in good order, while a group has no member. The job joins again while the old server is paused, and then dies. Its parcel is gone 15 s into a keep time of 30 s. | An idle group gets no entry on a new server. The new servers are a majority and start a second group, so the join renews nothing. |
| The same happens after two of five servers are removed, if the group began while two others were down. | Removals alone leave the group on a minority. |
| A pool's only server is replaced by a script. A running member of a group without parcels gets `GroupEnded`. | A removal passes a group's last entry on only if the group has lost parcels. |
| A member is paused while every server that it knows is replaced in good order. It then gets `GroupEnded` and renews nothing, so another member's parcel expires. Its `close` succeeds without ending the group. | The member knows its group only by tokens that have been retired. |
| A server is removed by force, and another region is added at its address. `server confirm` later accepts the first region, and a client loses what it writes there. | The addition undoes the only note that the removal has left in the pool file. |
| Three removals run at once, and all succeed. In 6 rounds of 85 the pool file still lists a removed server. | Each command writes the list that it has seen, even over a later one. |
| A warden misses a quick replacement of the last server that it knows. It goes on running, and a dead client's pages stay away. | A warden reads only the keys of its pool file again. |

## What held

- Three runs of 150 s under load changed keys, limits and servers, while commands were killed and nodes were killed or paused. No client lost a page or read wrong bytes, and each final audit was sound.
- A member that was paused for 1.5 s, or was 100 ms away, kept another member's parcel through a replacement.
- A client whose pool file was older than the replacement of two servers connected 40 times out of 40.

## What was only read

The handshake's change of keys, the metrics port, the recognition of restored regions, a warden's format after a reboot, the repair and the package's scripts were read, and nothing was found. RDMA and upgrades between versions were not tried.

Two leads were not run. A dead sealer's parts may stay until their group ends if their root's server is removed in good order at once. And a group that a client creates just before it hears of two quick additions may be left on a minority.
