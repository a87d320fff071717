# An older pool file failed after a number had gone to another machine

**Who found it.** An independent test of the operator's tools.

**How it showed.** A server was removed, a new machine took its number, and the first came back under another. About 30% of connects with the earlier file failed, and blamed the new machine. With such a file, `health --server N` never passed.

**The cause.** The client dialled the file's address, found another server there, and held that against the number even after the map had changed its address. `health` asked the pool only if the file had no address for the number.

**The fix.** Another server at an address fails a connect only while the pool still has the file's address for that number. `health` asks the pool whenever its check fails, and checks the new address if there is one.

**The cost.** A failing `health --server` reads the other servers first, and so waits for a silent node twice.

**The tests.** The cases `older_file_cannot_connect_after_a_renumbering` and `health_fails_with_an_older_file`.
