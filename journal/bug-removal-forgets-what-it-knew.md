# A removal discarded a mark, or the proof of a loss

**How it showed.** An independent reviewer found two cases by reading, and showed them with real processes. A job rejoined while its parcel's server was down, the server with its mark was removed, and the parcel ended within its keep time. And after both servers of a pool were replaced, a list lacked an expired parcel without an error.

**The cause.** A removal passed on only an entry's tokens and noted facts. A leaving entry knows more than that.

| What only the leaving server knew | What the removal does now | Script in `groups/leaving.rs` |
|---|---|---|
| A join that missed another entry. | It gives the other entries that time. | `remove_a_mark` |
| The renewals of a member that reached no other server. | The same, although there is no mark. | `remove_the_last_renewals` |
| That its entry replaces a lost one. | It notes the loss in the entry that it makes elsewhere. | `replace_a_replacement_last` |
| A loss, while no other server has room for the group. | It refuses, and names the group. | `remove_without_room` |
| A close. | It finishes the close. | `remove_half_a_close` |
| A mark that lands after the operator has read the entries. | The joiner stores a draining server's settings again. The removal's CAS then loses, and it starts over. If the removal came first, the mark does not count. | `rejoin_during_a_removal` |
| A new entry, made after that read. | While one of a group's entries is silent, the group does not grow from draining servers alone. | `extend_during_a_removal` |

A removal by force cannot read the server. Its tokens stay, so lists give an error, and [watchers allow for a mark](bug-mark-lost-with-its-server.md) that it may have had.

**The tests.** Each script failed before the fix.

**The cost.** A join that misses an entry takes one more round trip, and about five on a draining server. A removal can put a group's end off by about 2 s, or by the time for which the leaving server had no watcher. During an outage, a group whose other servers all drain cannot seal on a server that it has not reached before.

## A member that stalled through a whole removal

**How it showed.** A reviewer found it by reading, and a script confirmed it. A member decides to grow its group from the state that it saw in its survey. One that had no seat on a server could stall until that server had been drained and its removal had read the groups, and then link a new entry only there. The loss of that new entry went untold.

**The fix.** While one of its group's entries is silent, a member links the older entries first. It goes on only if a removal of one of those servers would still see the link, by the same step as for a mark.

**The test** is `extend_through_a_whole_removal` in `suites/groups/outages.rs`.

**The cost.** A group that grows during an outage takes one more round trip.

## What is still open

A leaving entry that nobody has watched still shows time that has gone by, and a removal passes all of that on. So the group's pages on the other servers can come back up to a keep time late. The removal cannot tell such an entry from one that has had a renewal which the others have missed, and to pass on less could end a group early. The script `remove_an_unwatched_server` shows the delay, among the known issues.
