# Two removals at once erased a group's loss

**How it showed.** An independent tester of parcels removed two servers side by side. An idle group had lost its parcel on the third. The job's next run got a new group, whose list was empty and gave no error.

**The cause.** Each removal counted on the other's server to keep the group, and its last CAS guards only its own server's settings word.

**The fix.** When a removal has passed the groups on, it stores the settings of every other draining server again, as [a joiner with a mark does](bug-removal-forgets-what-it-knew.md). A removal of that server then starts over. If it has ended already, ours starts over without that server. A random wait lets one of the two get ahead.

**The test** is `remove_two_at_once` in `suites/groups/outages.rs`.

**The cost.** A removal takes one more round trip for each other server, and about five for each that drains. Removals that overlap repeat their work.
