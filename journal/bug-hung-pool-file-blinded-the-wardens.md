# Wardens whose pool file hung never watched a new server

**Who found it.** An independent test of unusual situations.

**How it showed.** A named pipe stood in for a pool file on a hung mount. A server was added, and a killed client's pages there never came back.

**The cause.** One thread both read the file for new keys and started the watch of new servers. The thread that finds new servers for the metrics had the same flaw.

**The fix.** In both places the file is read on a thread of its own, for which nothing waits. Such a warden still follows no change of key, and `key status` says so.

**The cost.** One thread for each warden, and one for its metrics.

**The tests.** The case `hung_pool_file_blinds_the_wardens`. It now judges whether the pages come back, and no longer how soon.
