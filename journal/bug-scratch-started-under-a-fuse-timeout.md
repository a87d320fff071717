# A scratch directory started under a timeout that could cost every file

**Found by** reading the guide. Nobody has shown it on a kernel, since the setting binds the whole machine.

**Cause.** With `fs.fuse.default_request_timeout` or `fs.fuse.max_request_timeout`, the kernel ends a connection whose request has waited too long. A request waits for as long as the pool is full or silent. The command only warned.

**Fix.** The command refuses to start, and names the setting. The kernel reads both settings only as a connection begins, so a later change does no harm.
Asking for the longest timeout lost. It is 18 hours, and the second setting caps it. Answering before the pool has the bytes lost too, since a read cannot be answered so.

**Cost.** A machine with such a timeout has no scratch directory. Both settings are 0 by default.

**Test.** `either_timeout_of_the_kernel_is_refused`, on a folder that stands for `/proc/sys/fs/fuse`.
