# The units are tested in a guest, and a local pool fits its machine

**Status:** adopted, in `packaging`, `scripts/systemd-test` and `crates/node/src/region/room.rs`. The options were compared on paper.

## Starting and purging

With `Type=exec`, `systemctl start` succeeded as soon as the program had been loaded, even if the node then refused to start. The units now have `Type=notify`.
A probe in `ExecStartPost` would have needed a timeout, and could have reached another node on the same port. A purge left the tmpfs mounted with the region in it, and now removes both.

[The package's test](61-the-debian-package.md) could see neither defect, because it does not boot systemd. The new test boots a minimal Debian under QEMU, twice, with the clock of the Soft-RoCE guest.
A guest with a disk and a network could really reboot beside a second server. Its deadlines would depend on the host's load, so we kept the guest closed.
The power cycle of the whole pool is therefore real. The reboot of one server is a new tmpfs and a new boot id, which is mounted over the node's `/proc`.

## A size that fits

`keelring up` offered 16 GiB on any machine, on the theory that only written pages take memory. The ring lends pages in turn, so a program that held 8 MiB filled a `/dev/shm` of 4 GiB.

| Option | What goes wrong |
|---|---|
| The node frees the memory of returned pages | The node would have to understand the ring. |
| Lend the page that was returned last | The ring would become a stack, for the sake of a trial. |
| Refuse any size that does not fit | A trial at full size on one machine writes few pages, and is useful. |
| **The default fits as a whole, and a given size that does not fit gets a warning** | Chosen. |

The default takes at most half of the directory's free space, of the available memory, and of the control group's limit. The usual 4,096 seats take up to 300 MiB of each region, so a pool that must shrink has fewer seats too.
