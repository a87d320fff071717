# A member that woke up unseen lost its group

An independent check of clients' histories found it. A member was paused for 8 s, and woke up behind a cut, beside a server on which its group had no share. It ran there, and its group ended.
[An earlier fix](bug-keep-time-missed-a-return.md) had left a second hole: after five minutes of absence, a member that came and went while no leader watched got no new keep time.

**Cause.** The leader could not tell whether an absent member had been back. Its only sign was that somebody had taken a seat, which is always so in a busy pool. So that dead groups would end at all, it ignored servers without a share, and long absences.

**Fix.** Each server has a count of *comebacks*. A member that takes a seat while it can use no other adds to that count before it uses the seat. The log has each server's last count.

- A silent server hides an absent member by the same rule as a present one. The log keeps the length of that absence.
- The absence goes on when the server answers with the same count, under any leader.
- All absences begin anew if a count has changed while no leader watched it.

This replaces the digest of holders, and the absences that only one leader remembered. So other clients' seats and changes of leader no longer begin a keep time anew.

**A test was wrong.** Our [first attempt](bug-short-silences-kept-a-dead-group.md) stopped at `groups/expiry-beside-a-silent-server`. That demanded the end of a crashed member's group while one of its former homes was silent.
The leader reads the same words there as in this bug, so no system can pass both. The play now has a member that leaves, with the same deadline. `groups/expiry-after-a-silence` has the crash. It demands that the parcel stays, and goes in time once the server is back.

**Cost.** A server that falls silent while a crashed job's keep time runs holds that time up, even if it has no share. After a change of leader, so does one that was silent before. `doctor` says so. A scan has one more READ.

**What was left,** until [a later fix](bug-long-silent-server-hid-no-member.md). A count is lost with its server's memory. That begins an absence anew only if it is under five minutes old, since one reboot a week would otherwise keep a group of seven days for ever.
So a member gets no new keep time if it comes back later than that, unseen, and stops again, and its server then loses its memory before a leader has read it.

**Tests.** `groups/return-beside-no-share`, `groups/late-unseen-return` and `groups/busy-silences`.
