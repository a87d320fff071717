# A pool file behind a link demanded TLS in vain

**Who found it.** An independent test of [the fix that lets a client notice its file's demand](bug-client-ignored-its-demand-for-tls.md), before its release.

**How it showed.** A link on the way to a client's pool file was turned to a file with `tls = true`, as the kubelet does for a Secret. Thirty seconds later, the client still wrote in the clear.

**Cause.** With `RESOLVE_CACHED`, the kernel refuses to follow a link whose access time is due for an update. On a read-only mount it stays due. The client took that refusal for no change.

**Fix.** If the path has a link, a short-lived thread lists the links and the file behind them. The background thread then also looks at each of those, which needs no link to be followed. After a change, the thread that reads the file makes the list again. A path through `/proc` gets no list.

| Option | Why not |
|---|---|
| Read the file after each refusal | A FUSE mount refuses too, and [may hang](bug-client-read-its-file-unasked.md). |
| Read the links on the background thread | That can wait for a disk or a file server. |
| Watch the link's folder | It misses a file that is replaced elsewhere, and a busy folder causes needless reads. |

**Cost.** A path without links costs one more look at the start. Otherwise there is one thread at the start, and every two seconds three system calls for each link and for the file. We did not time them.

**What is left.** A path that gains its first link while the client runs may get no list.

**Tests.** The guard `linked_file_demands_tls_in_vain`, and the unit test `a_trail_has_each_link_and_then_the_file`.
