# A lone voter waits a moment for its standby

**The problem.** Of two wardens one votes, and the other keeps a copy of the log. We said that a running standby supplies that log if the voter loses its disk.
The scene for that passed on its eight seeds, and failed on the eighth fresh one:

    WARDEN_SEEDS=1000007..1000008 cargo test --workspace --test simulated a_standby_has

The voter founded a second history on its empty disk, and the standby then joined that. Every decision was lost.

**The cause.** A cold start asked the standbys, and went on without any that was silent at that one look. But a standby ends its run as soon as it finds that the voter has restarted,
and answers nobody until it has opened its disk again. So the restart itself made the standby silent, just when it was asked. After a power cut, a standby that booted a second later lost in the same way.

| Option | Verdict |
|---|---|
| Answer with the old run's status between two runs. | Closes this race, but not a lost message or a later boot. Not built. |
| Wait for every standby, as for a voter. | Two wardens would be less available than one. |
| **Wait up to 3 s for a silent standby on the rolls, if no other voter takes part.** | Chosen. |

With three voters, most of their disks are current by assumption, so they wait for no standby.

**The cost.** A lone voter whose standby is dead, and still on the rolls, leads 3 s later after a restart.

**Checks.** `a_lone_voter_waits_a_moment_for_its_standby` fails at its first seed with the planted bug `lone-voter-awaits-no-standby`. It and the older scene pass 400 fresh seeds each.
The other 21 scenes and storms of the wardens' Raft passed 400 fresh seeds each before this change.
