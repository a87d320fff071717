# A running client ignored its own file's demand for TLS

**Who found it.** A review of the documented limits. [The first fix](bug-client-did-not-follow-its-file.md) read the file every two seconds, and [was taken back](bug-client-read-its-file-unasked.md).

**How it showed.** `tls = true` was added to a running client's pool file. Its pages went on crossing the network in the clear.

**Cause.** A healthy client had no cause to read its file.

**Fix.** Every two seconds, the client looks at what the kernel has cached about the file. It reads the file only if that has changed, and then takes nothing but `tls = true`. That avoids each fault of the first fix.

| The first fix | Now |
|---|---|
| It read a pipe that had taken the number in `/dev/fd/N`. | The look follows no such link. |
| It took a retired key from an old file. | No key is taken, and TLS is never turned off. |
| It hung on a FUSE mount. | `RESOLVE_CACHED` and `AT_STATX_DONT_SYNC` ask no file system. |

| Option | Why not |
|---|---|
| inotify | A user has 128 instances by default, and a machine may run more clients than that. |
| Keep the file open, and look at that | It would keep its file system from being unmounted, and miss a link that is turned to another file. |

**Cost.** Three system calls every two seconds, which we did not time. A Valgrind that lacks `openat2` warns once for each client.

**A later fault.** This fix [missed a file behind a symbolic link](bug-linked-file-demanded-tls-in-vain.md).

**What is left.** The client sees no change where the kernel would have to ask a file server, or has no `openat2` with that flag. `keelring key status` still has it read the file.

**Tests.** The guard `running_client_ignores_its_demand_for_tls`, and the three guards against the first fix's faults.
