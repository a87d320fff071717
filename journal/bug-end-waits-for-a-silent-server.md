# A group ends late while another server is silent

**Who found it.** That was not recorded.

**How it shows.** Server 0 restarts late in a group's keep time, and server 1 then falls silent. The group's pages on server 0 stay until server 1 answers, or until a watcher of server 0 has been connected for the keep time.

**Why no fix is possible.** Compare two histories. In the first, nobody joins the group again. In the second, a member joins while server 0 is down, which needs only server 1, and dies. Server 1 then falls silent in both.

Server 0 has the same memory in both histories, and its watcher gets the same replies. In the second history, promise 6 keeps the parcel for a whole keep time after that join. So a watcher that freed the pages in time in the first history would lose a parcel in the second. The join may have come just before the watcher connected, so no shorter wait is safe.

The only way out is to refuse every join that misses a server. One dead server would then stop all jobs from restarting.

**The test** is `end_beside_a_silent_server` in `suites/groups/leftovers.rs`. It runs both histories. In each, the parcel must stay for the keep time, and its pages must be back 5 s later.
