# A Debian package, made with debhelper

**Status:** adopted, in `packaging/` and `scripts/package`.

These choices were made on paper.

| Choice | Taken | Passed over |
|---|---|---|
| Packing | debhelper, from Debian's archive. It works out the shared library's dependencies, the maintainer scripts and the system user. | `cargo-deb` must be compiled on each fresh machine, and knows little of C libraries. `nfpm` is not in Debian 12. |
| Manual pages and completions | `clap_mangen` and `clap_complete`, from the command's own definitions | Pages by hand would drift. Only the pool file's page is written so. |
| The region's file system | A mount unit that the node's unit pulls in | `RuntimeDirectory` lies in `/run`, which has a tenth of the RAM. An entry in `fstab` is a step that can be forgotten. |

The package starts nothing and restarts nothing. Stopping the mount unit would destroy a server's pages, so no maintainer script names it.

`scripts/package-test` installs the package in private overlays of `/etc`, `/usr` and `/var`. It verifies the units with
`systemd-analyze`, and runs their own command lines as their own user. It takes about a minute on 32 cores, most of it
the release build. It does not boot systemd, so the units' sandbox settings are verified but not exercised.

Writing that test showed one trap. `keelring key add`, run as root, replaced the pool file with one that only root could read, which would have
locked the services out. A pool file that is replaced now keeps its owner, group and mode.
