# A running member behind a cut lost its parcels

An independent test of the manual's limits found it. A job was cut off for 15 s together with one server of three, and went on renewing there.
Afterwards its single parcels on the other servers were gone. By reading, a group that had no share on the job's side lost its pairs too.

**Cause.** A member that had lost any seat counted as absent, even if it had another on a silent server. [Decision 551](551-each-share-has-its-own-keep-time.md) spared only the silent shares, and let the others lapse.

**Fix.** We took the option that decision 551 refused. A member is absent only if it has no seat on a server that answers, and is not *hidden*. It is hidden while any silent server

- had a seat of it, by the last scan or by the member's last call, or
- has a share of one of its groups, or
- fell silent less than 4 s before the member was last known to run. A client that loses its homes takes a seat wherever it can, and the leader never sees that seat.

Its keep time begins once that server answers or is removed. Lapses, shut shares, the keep times of single shares and the homes in the log are deleted.
Ghosts are still read, because a pool may be upgraded in the middle of a lapse.

| Option | Why it lost |
|---|---|
| No share lapses while another is silent | It misses the member that renews where its group has no share. |
| Any silent server hides every member | One dead server would keep the pages of every job that crashes later. |

**Cost.** A job that crashes keeps its pages on all servers while one that it used is silent. `keelring doctor` says so once the keep time has passed. A job that leaves its groups waits for no server.
[Decision 632](632-a-dead-jobs-pairs-wait-for-an-operator.md) shows that nobody can tell the two cases apart.

**What was left,** until [every silent server hid a member](bug-long-silent-server-hid-no-member.md). A member counts as dead if it is cut off onto a server that has long been silent, and on which the leader knows of no seat of it and no share. That takes two cuts.

**Tests.** The plays are in `groups/cuts.rs`. `split`, `long-split`, `split-with-moves` and the two returns excused a loss, and now demand every parcel.
Those that demanded a dead job's pages beside a silent server now demand that they stay, and are back in time after that server's return or removal. So do four `rejoin` plays.
Six plays about the steps of a lapse became `restart-beside-a-silent-share`. The storms' checker lost its two excuses for a `PartlyLost` list, and counts a dead job's time from the last silence of any server.
