# A test of the check for restored servers

An independent tester tried to break [the changes to the age check](../bug-distant-witness-passed-for-silent.md#no-timer-until-a-witness-has-answered) at commit a62d5415.
Nodes and clients were separate processes behind a relay, in pools of two to four. Each scene also ran at commit ea04bdd8, which has none of the four bugs below.

## What it found

1. **A return wiped the evidence of a restore for good.** A client waited in `flush` while a server was restored, and then closed. Its return went ahead of the check, and its mark replaced the only mark of the lost time on both witnesses.
   The close then dropped the check. A later client read a freed parcel, and `doctor` saw nothing. That needs two seats which share a place for their marks, and witnesses that are 2 ms away.
2. **A woken client gave up on a witness that it had not dialled yet.** The only witness with the mark had restarted during the client's pause. The check allows it 30 ms, but the client rests for 25 to 75 ms before a new attempt.
   It got up to 512 pages that another client held. Seven of eight runs gave such pages or a freed parcel.
3. **`close` gave up on a healthy server after a second.** Its session had just broken, and a server counted as unreachable until its check had passed. The check of a closing client never passes, because the other drivers have ended. From 100 ms away, most pages stayed out.
4. **In a pool of two with one silent server, a client that kept pausing got no page at all.** Each pause starts the check again, and the check takes over a second there.

A trial patch cured the first three on real processes. It keeps a session's marks back until its check has passed, ends a driver's rest when a check needs it, and reports a server as reachable when a close begins to give pages back.

## What held

No lease and no group was lost through pauses of up to 1.9 s beside a server that was cut off or paused. Beside one silent server of three or four, a woken client got a page after about 30 ms.
The changes to killed formats and repeated removals were only read. Nothing ran on RDMA or under heavy load.

## The changed tests

- **`silence_all_witnesses`** is not as strict as before. Its 300 ms did demand the bug, and a known issue keeps the promised second. But its first resume proves nothing now, because the witnesses are back a second into the 2.2 s.
- **`wait_for_witnesses`** excuses more than the known issue describes. It counts blank and refusing nodes, which answer at once, and a server that was slow at any earlier time. It also applies to a client that had no check to make.
- **The seven changed planted bugs, and `slow-witness-delays-returns`,** plant the same mistakes as before, or finer ones.
- **The two known-issue seeds of `restores`** fail as they say. Neither covers the second or the fourth find.

## The argument about brief restores

[That argument](../bug-restored-server-answered.md#what-is-still-open) is sound for a pool of one, and for any check between the client and the restored server alone. It does not show that no fix is possible in larger pools.
For four servers it names a fix that was not built. For two or three it shows only that a fix must give way while a server is silent, as the age check does too. Both of its tests have a witness that answers.
