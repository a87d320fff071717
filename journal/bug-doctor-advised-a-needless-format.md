# `doctor` advised a format that the wardens were about to do

**Who found it.** An independent test of the operator's commands.

**How it showed.** After a power cut, `doctor`, `status` and the clients' errors said to run `keelring format`. The wardens formatted the servers by themselves a few seconds later.

**The cause.** The error for a blank region had one advice for all cases.

**The fix.** Only the words have changed. They now say to wait after a reboot, to check the region's path and volume, and that a format gives the memory up. A client cannot know more, and nor can `doctor` just after a power cut, when no warden leads yet. An early format also [keeps the pool's settings](bug-format-needed-the-settings-again.md) now.

**The cost.** None.

**The tests.** The case `doctor_advises_a_needless_format`. It used to look for one phrase, and now demands that every mention of a format directly follows the advice to wait for the wardens. For a while any earlier "wait" passed, which an independent review found too weak.
