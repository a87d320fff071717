# A second test of the operator's tools, at ea04bdd8

An independent tester ran the unchanged programs of commit ea04bdd8 as separate processes over TCP, beside clients that held pages and parcels. Each find in the table repeated, and went away when its trigger was left out.

## What was found

| What happens | The cause |
|---|---|
| One `group end`, run 20 ms from one of three servers, also destroys the group that the job makes when it starts again. | The command looks the name up afresh on each server, after it has already ended the group on the others. |
| An operator puts a spare node's address in the place of a healthy founding server, and runs `format --server N` without `--force`. The healthy server's pages and parcels are lost. | The file's address is taken for a route. Nobody asks the address that the settings list. |
| `server add --force`, given to call a drain off, formats the draining server if its address is spelled in another way and its node pauses for 3 s. | The check for one node under two names passes a silent node over. The addition then ignores that the region's header names a member. |
| A power cut one second after `limit`, `server add` or `key add` brings the earlier pool file back. | The folder is not synced after the rename. |
| `limit` shows old limits without a warning if only a restarted node answers. `limit --save` then erases confirmed limits from the file. | Reading the limits needs neither a majority nor a node that has caught up. |
| A running client or node takes its key from the file of another pool of the same name. The client loses its pages at the next restart of a node. | The reload compares the name, and not the id. |
| Without a warden, a killed `group end` hangs when it is run again, or wrongly says that the pages are back. A killed `audit --repair` is refused from then on. | Nobody reclaims the seat of the dead command. |
| `server confirm`, used as the guide allows, lets clients write to a region that a format has replaced. Those pages are lost. | The guide's condition names only forced removals. |

Three smaller things were each seen once.

- `limit --restore` keeps a limit that the right file has unset, and `doctor` goes on advising that command.
- `evict` exits with 0 beside a silent server, although the guide says 1.
- Commit b976c560 has the same versions of the format and the wire, although both have changed since. The new programs accept its regions, and find its groups empty. The changelog does ask for a format.

## What held

- Additions, removals, undrains and formats were run 216 times, each set to be killed at another reply, and were then repeated. No pool came to harm. The second run can fail if the first had done its work, as when clients already use the formatted server.
- Such commands were also set to pause in 175 runs, while another operator went on. In both series, some commands finished before the chosen reply.
- Four runs under load had 63 changes of the key and 105 killed commands, beside killed and paused nodes. No client lost a page or read wrong bytes. Six light random histories held too.
- A warden formatted rebooted servers in 12 tries out of 12. The reboot was a new boot id in the node's own mount namespace.
- Real damage to batches, ledgers and parts was repaired in 109 runs, most of them with a killed or paused repair.
- Nothing went wrong in 26 odd geometries that were formatted over old page contents, in 236 killed starts of a node, or in the upgrade from 216e394.
- The README's demo, `keelring up`, the Rust example, `top` and the Python example worked as written in a fresh clone. On four busy cores the first build took 6.5 minutes, and each of the next three took two or three more.
- The Debian package was built and installed, and the command lines of its units ran a pool.

RDMA, a booted systemd, the alert rules and `scripts/test` were not tried.
