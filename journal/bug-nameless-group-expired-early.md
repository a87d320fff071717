# A group without a name expired after an hour

**Who found it.** We did, by reading, in a second attempt at [the groups whose names a rebuild forgets](bug-rebuild-forgets-groups-without-labels.md).

**How it would show.** A rebuild finds a share without a label. An hour later that group ends, although its job may have asked for seven days. Its parcels are freed. New groups are marked only while it lives, so the job then finds its group empty, with no error.

**Cause.** The wardens guessed an hour for the keep time.

**Fix.** They assume the longest. `keelring recover` warns of such groups, and names the command that ends them.

**A second fault.** The leader writes its guess into a spoiled label. If another server then showed the real label, the guess counted as news because of its longer keep time, and took the group's name away again. A label without a name now says nothing.

**Cost.** Unless an operator ends those groups, their pages stay and new groups are `PartlyLost` for seven days, in place of an hour.

**A later fault.** [Two commands misled the operator](bug-accept-loss-promised-whole-groups.md) about such groups.

**Tests.** `a_group_without_a_label_lasts_for_the_longest_keep_time` and `a_label_without_a_name_replaces_no_real_one`. Neither fault was shown on real processes.
