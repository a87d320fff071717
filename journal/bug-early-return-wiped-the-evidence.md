# A return ahead of the check wiped out the evidence of a restore

**Outcome.** The age marks and their witnesses have since been deleted, with their tests and what was open here about restores. [Decision 310](310-ask-the-hypervisor.md) says why.

**Who found it.** An independent tester of [the fixes for restored servers](bug-distant-witness-passed-for-silent.md#no-timer-until-a-witness-has-answered), with real processes.

**How it showed.** A client waited in a flush while a server was restored, and then closed. A later client read a parcel that had been freed in the lost time, and `doctor` found nothing.

**The cause.** A client gives pages back during its check. That return's mark replaced the only evidence on both witnesses, because the two seats shared a place. The client had read the old mark first, but closed before it compared that.

**The fix.** A mark from a session that is not checked is held back until a check of that server passes.

**The tests.** `close_over_the_evidence` and `mark_after_the_check` in the suite `restores`, with the planted bugs `age-mark-precedes-the-check` and `held-mark-is-dropped`.

**The cost.** A client that stops before its check ends leaves no mark of the commits that ended during that check. It has handed out no page from those.
