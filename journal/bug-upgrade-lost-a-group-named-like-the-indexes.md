# An upgrade lost a group named `keelring:indexes`

**Found by** an independent test of earlier leads. The first leader freed all of that group's parcels.

**Cause.** Format 7 allowed the name. The mover takes each part of such a group for an unused index.

**Fix.** The upgrade refuses, names the group, and changes nothing. Renaming it would have kept the parcels under a name that no job knows, until they expired.

**Cost.** The operator must first end that group with the previous release.

**Test.** `an_upgrade_refuses_a_group_that_is_named_like_the_indexes`.
