# A client that lacked only its link to the leader could use no group

**Who found it.** An independent test of network partitions.

**How it showed.** The client reached two of three wardens and every server. Its joins, lists, first puts and closes all timed out.

**The cause.** Requests went only to the leader itself.

**The fix.** A search that has not heard the leader for 3 s takes a warden that says that it follows one. That warden passes each request on, and gives up when its leader changes. It first checks the sender's operator's key, since the leader sees only its own. The request is of level 14, and an earlier warden refuses it.
The 3 s keep a leader that is only busy from getting its requests twice.

**The cost.** The first call after such a cut takes up to 4 s, so one with a shorter timeout still fails. Later calls take one more hop. The client keeps that way until it fails or a call takes over a second.

**The tests.** The simulated scene `a_client_that_lacks_only_the_leader_is_answered_through_a_follower`, with the planted bug `only-the-leader-is-called`, and the case `client_without_the_leader_gets_no_group`. `no_command_changes_the_pool_with_a_jobs_an_outdated_or_another_pools_file` sends a job's command that way too.
