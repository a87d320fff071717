# `upgrade --lost` left a group silently empty

**Found by** reading the upgrade's documented limits. A job that joined a group which had lain only on the lost server got a new, empty group.

**Cause.** Format 7 has no wardens, so only its servers knew the group's name. The upgrade's map then made the lost server look like one that had left in good order.

**Fix.** The map marks that server, and the first wardens make every new group `PartlyLost`, until its name is closed or an operator runs `keelring group accept-loss`.
They do the same for a server that is lost after the upgrade and before their first survey of it. An upgrade of format 11 removes no server, and its wardens know their groups.

**Cost.** One more command after such an upgrade.

**Tests.** `an_upgrade_needs_every_server_that_is_not_given_up`, with the planted bug `upgrade-forgets-a-lost-server`, and `a_server_that_is_lost_before_its_first_survey_is_reported_even_by_wiped_wardens`.
