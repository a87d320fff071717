# `accept-loss` promised whole groups in vain

**Who found it.** An independent test of [groups without names](bug-nameless-group-expired-early.md).

**How it showed.** `keelring group accept-loss` said "New groups are whole from now on.", but each new group was `PartlyLost`. The remedy, `keelring group end ''`, showed an empty table of what would be lost, and then freed parcels.

**Cause.** A group without a name marks new groups by itself, and the command did not look for one. The table had only shares that bore the name, and none for an empty name.

**Fix.** While such a group lives, `accept-loss` says so and names the remedy. The table has every share of the groups that will end.

**Cost.** `accept-loss` also fetches the list of groups.

**What is left.** `keelring doctor` does not warn of groups without names.

**Tests.** The guard `accept_loss_promises_whole_groups_in_vain`.
