# Other clients began a dead job's keep time anew

An independent test of the leases found that a dead job's group stayed while nodes kept restarting beside other jobs. A campaign of seeds had found the second cause.

**Causes.** A member that took its only seat counted a comeback on that server. The count names nobody, so all absences began anew. And between a join's two steps, the seat still has the name of its last holder, which the leader took for present.

**Fix.** Such a member first has the wardens commit that it is present. It uses the count only if they have not answered after 150 ms. The leader ignores a name from before the seat's generation.

**Cost.** One commit for each comeback, and 150 ms before that seat's first use if there is no leader.

**What is left.** All absences still begin anew if a member comes back where it reaches no warden and no leader watches, or if a server [loses its count](bug-long-silent-server-hid-no-member.md).

**Tests.** `groups/another-members-return` and `groups/joiner-in-a-dead-seat`.
