# A short deadline outran a team's limit

**Found by** an independent test of the operator's tools. One thread with a deadline of 90 ms sealed 125,184 pages under a limit of 5,000.

**Cause.** A seal that waited for the team's next count went ahead once its deadline was a tick away.

**Fix.** It is refused with `OverLimit`.

**Cost.** A client that seals its team's whole room within two seconds, with a shorter deadline than that, now gets this error.

**Test.** `puts_with_a_short_deadline_do_not_outrun_a_teams_limit`, with the planted bug `hasty-seal-passes`.
