# A forgotten member lost its group

An independent check of clients' histories found it. With a keep time of 335 s, a member was paused for 315 s. It then renewed and sealed in the leader's sight, but could not reach a warden. Its group ended.

**Cause.** The wardens dropped a client from its groups after 300 s of absence, and the leader ignores the seats of unknown clients.

**Fix.** A member of a living group stays known. So that a group whose members keep crashing cannot fill the log, only the latest 16,384 such members stay.

**Cost.** A few hundred KiB of the wardens' state at most, if each is in one group.

**Test.** `groups/late-return`, with the planted bug `member-is-forgotten`.
