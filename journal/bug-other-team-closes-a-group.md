# Any team's client can close another team's group

This is still open. No code was changed for it.

**Who found it.** An independent test of the operator's chores.

**How it shows.** A client named `blue/etl`, with the jobs' file, joins the group `red/shuffle` and closes it. The first team's parcels are gone.

**The cause.** A team is only the start of a name that each client chooses for itself. All teams have one key, and that key gives all of the servers' memory.

**What can be enforced.** Against a client that means harm, nothing. It can call itself `red/x`, or overwrite the parcels with its own verbs. A key for each team would have to be checked on every verb, which one-sided verbs do not allow.

Against an accident, the wardens could refuse a close from a member whose team is not the owner's. But two situations look alike: a job that has picked another team's name by mistake, and a job that consumes another team's output and then closes the group. The guide to parcels lets any member close a group, so a refusal would break programs of the second kind. And the first job could still free each parcel, which needs no warden.

`SECURITY.md` now says this, and advises beginning each group's name with its team's.

**The test.** The case `other_team_closes_a_group` is expected to fail.
