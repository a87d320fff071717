# A removal can discard a mark, or the proof of a loss

Both bugs are still open. An independent reviewer found them by reading, and `testing/known-issues/removals.py` shows them with real processes.

**A parcel ends within its keep time.** A job rejoins while the server with its parcel is down, which marks its entry on another server. That other server is removed before any watcher has passed the mark's time on. The parcel's entry then ends on its old time.
The cause is that `keep_losses`, in `client/parcels/removals.rs`, does not look at marks. It should mark the group's other live entries with the time of the entry that leaves.

**A list is short without an error.** A parcel expires on one server, where the group later gets a new entry. The job goes idle, and both servers are replaced, that one last.
The likely cause is that `pass_on` notes only the losses that were noted before. The record's token for the leaving server differs from the live entry's, which proves a loss, and that token is then retired. `pass_on` should note that loss.

Neither remedy has been tried.
