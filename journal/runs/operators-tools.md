# A test of the operator's tools at b976c560

An independent tester ran the unchanged programs of commit b976c560 as separate processes over TCP, beside clients that held pages and parcels. Each find below repeated, and went away when its trigger was left out.

## What was found

| What happens | The cause |
|---|---|
| A `server remove --force` is killed when only server 0 has stored it. Server 0 is paused, the machine comes back, and `server add` calls the drain off with success. Pages and parcels that clients then write there are lost when server 0 resumes. | A drain can be called off while a server is silent, and a removal beats that in every merge. |
| A server is restored from a snapshot while no warden or client runs. `status` and `audit` find nothing wrong, and `server remove` takes it out in good order. A list then succeeds without a parcel that was sealed there. | No command reads the age marks. |
| Two of three servers are formatted with an outdated pool file. With the latest file, `status` succeeds and leaves the healthy server out, and `server add` gives that server's number away. A client with that file then finds its group empty, and its parcel gone. | An addition ignores the file's entry for a number that the founding has never had, and overwrites that entry. |
| `key retire` succeeds while a client that lacks the new key is cut off for 1.6 s. That client later loses its pages. | The command counts connections, and not leases. |
| Without a warden, a format of a new region is killed before it tells the other servers. If the node later returns to its earlier region, that region lends pages and calls a live parcel gone. | The new region counts as caught up before any other server has its record. |
| In a pool of two whose servers are paused in turn, a confirmed limit loses to an earlier one from a machine whose clock is a minute ahead. | Two halves need not overlap, so the time of day decides. |

Two smaller things were each seen once. `evict` exits with 0 beside a silent server, although the guide says 1. And a client cannot list a group if its pool file has no `machines`, and spells an added server's address in another way.

## The fixes that were tried

| Fix | Verdict |
|---|---|
| [One server vouched alone](../bug-one-server-vouched-alone.md) | Its first, second and fourth cases were run, and hold. The two killed commands above get around it. The third case was only read. |
| [A founding beside a healthy server](../bug-founding-beside-a-healthy-server.md) | Its cases with one formatted server were run, and hold. The addition with the latest file breaks it. |
| [Copies of a first message](../bug-replayed-hello-stalls-a-node.md) | It holds. Without netlink, 1,000 copies and 1,000 altered copies cost one look at the kernel's table. The IPv6 socket was only read. |
| [Commands believed a stale server](../bug-commands-believed-a-stale-server.md) | Commands through a lone restarted node were refused. The fast clock above gets around the rule for limits. |
| [A wipe split a founding](../bug-wipe-splits-a-founding.md) | It held in 40 races, whose timing was left to chance. |
| [A direct client renamed a node](../bug-direct-client-renames-a-node.md) | Its first case holds, also after a restart. The second was only read. |
| [A restored server answered](../bug-restored-server-answered.md) | A new client or a warden refuses the server. The commands do not. |

## What held

- The tester ran 66 random histories of three or four minutes, with killed and doubled commands, paused, killed and wiped nodes, and old pool files. Their load was light. The one alarm was the checker's own mistake.
- An earlier tester's history check ran four times under load. Its one alarm was a free that gave `Busy` just after another client was killed while freeing the same parcel.
- Upgrades from 216e394 and 5e5ad6e held, as did going back before the format.
- So did a full tmpfs, four ways of restoring a region's files, a format with a larger geometry over old page contents, and four changes of the key in a row.

RDMA, disks that return errors, a warden's format after a reboot, and the repair of real damage were not tried.
