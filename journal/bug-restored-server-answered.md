# A restored server answered from its old state

**Outcome.** The age marks and their witnesses have since been deleted, with their tests and what was open here about restores. [Decision 310](310-ask-the-hypervisor.md) says why.

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A region and its `.witness` file were restored in place from a snapshot. The server then gave a paused holder's pages to a newcomer, gave contents that had been overwritten, and listed parcels that had been freed.

**Cause.** Both counts of changes were in files, and so went back together. Only a returning holder could notice. File metadata does not help. A restore in place keeps the inode and the time of creation, while the node's own stores move the time of change.

**Fix.** The kernel keeps the count too, in a System V segment, which outlives the process, ends with the boot, and is in no file system. A region that is behind comes up blank. A running node exits when it finds its region behind. Over TCP it looks before each request, and on RDMA every 25 ms.
A node that finds no segment cannot tell its region's age. It refuses to start and keeps the data, until an operator deletes the region or gives `--assume-current`.

A machine has 4,096 segments, and a killed node cannot remove its own. So each segment records its file's path and mount. A starting node removes the idle segments whose files it sees to be gone, after a minute or beyond the latest 256. The segment of a file system that was unmounted stays until the reboot.

**Tests.** `a_snapshot_of_both_files_that_is_restored_in_place_comes_up_blank`, the three tests in `crates/cli/tests/commands/restored.rs`, and the unit test in `crates/node/src/region/kernel_count.rs`. The simulator has no node, and cannot see this.

**Cost.** A node must restart as the same user and in the same IPC namespace. Over TCP each request has three more loads, and each change one more atomic. That was not measured.

## A machine that is restored with its RAM

That takes the segment back too. On RDMA, a copy from after the node's last count also passes for current. Only a returning holder noticed, and only if it had renewed in the lost time. Nothing on the machine can tell such a restore from a pause, so the evidence has to be elsewhere.

**The attempt that failed.** Each commit copied its seat's sequence number to another server, and waited for that. Sixteen simulated seeds failed against two without it, mostly with late returns.

**Fix.** That wait had to give up on a silent server anyway, so it bought almost nothing. The copy, an age mark, is now posted behind the commit, and nothing waits for it. Only a new session waits, for 250 ms at most, while it reads the marks.
Writes between two renewals change no sequence number. So a list of page WRITEs ends with a serial, which a holder checks when it has been away. [The protocol](../docs/protocol.md#a-restored-machine-is-refused) has the steps.

**What that guarantees.** A new or resumed session uses no server that has lost a commit, if a server with that commit's mark [is not silent](bug-distant-witness-passed-for-silent.md#no-timer-until-a-witness-has-answered). A server that answers later has the restored one refused then.
A holder that resumes, or whose validity window had ended, reads nothing from a server that has lost its last completed write. That needs the keep-alive, and no other server.

A mark can be missing. Its client may have stopped within a round trip of the commit, or may never have reached another server. Or another seat that shares its place may have written a mark there that is not ahead.

**Tests.** The simulator's suite `restores`, with the planted bugs `age-*` and `serial*`, and the last two tests in `crates/cli/tests/commands/restored.rs`.
The simulator's checker used to stop judging parcels on all servers after one rollback, and holds, contents and deadlines on that server, for good. It now excuses only that server and the parcels that depend on it. The excuse for a rollback ends with the server's next format.

**Cost.** In the simulator's model of Tidewell, a busy client makes 67 round trips a second instead of 48. The rest was not measured.

| Path | What it got |
|---|---|
| A commit, and the renewal after it | A WRITE of 16 bytes on the sessions with two other servers, which nobody waits for. An idle client posts none. |
| A list of page WRITEs | A WRITE of 8 bytes in the same list. A write whose last list was full needs one more list. |
| A new session | A READ on each other server, and then one on its own. A join comes two round trips later. A resume runs beside them. |
| A new session, while another server has just fallen silent | A wait of up to 250 ms. |
| A warden's new session | A brief session with each other server. |
| The format | Version 6, with 256 bytes more for each seat. |

## A restore that is over at once

A session can survive a restore, if it carried nothing in the lost time. [Such a client misses none of its own writes, and asks the other servers first if it has been away for 700 ms.](bug-session-survived-a-restore.md)
That left a restore that takes less than 700 ms, and that undoes only what *another* client did. This page once said that no fix was possible. A second reader rejected that for pools of two or more servers, and was right.

After each take, seal, free or list, a client reads the marks on the server's two witnesses, in the list that writes its own mark. It then compares all of them, and its own, with the server. Only then does it hand pages out or answer.
Say that A acted in the lost time, and B acts after the restore. If A compares after the restore, it misses its own commit. Otherwise A's mark was there before the restore, and B finds it. A return waits for nothing of its own.

We built two versions, which differ in how long they wait for a witness.

| The wait | What the simulator and the real tests found |
|---|---|
| Up to 2 s for any witness | 236 of the 500 usual seeds of `pools` had a late return, and so had 12 of `restores`. That breaks promises 4 and 5. |
| 30 ms and four round trips, once, and only for witnesses that are about as near as the server. A list waits for distant ones too. | All 48 scripted instant restores were refused, and none was without the change. So were both restores under a real node, in 3 runs of 3. None of 5,300 fresh seeds of `pools`, `parcels` and `hazards` failed, against 2 without the change. |

The second version costs two more round trips before a take's pages are handed out, and before a seal, a free or a list returns. In the model of Tidewell, a busy client makes about 10 more round trips a second, so `tests/tuning.rs` now allows 33 marks and comparisons instead of 22 marks. A pool of one server pays nothing.
Every list of marks now has a fence, which on RDMA holds up the witness's session for a round trip. The simulator does not model that delay.

We ship the second version. Its tests are the seeds `INSTANT` and `STALLED` of `restores`, with the planted bugs `age-unchecked-after-a-take`, `-free` and `-list`, and `age-question-*`. With real nodes it is `a_running_member_refuses_a_server_that_has_forgotten_what_another_did`.
A take has no test with real nodes, because a busy machine can make a witness miss the 30 ms, and the test would then fail by chance.

A read of a parcel at first asked nobody, and so could give a parcel that was freed in the lost time. It now has the background thread ask about the server of the parcel's root, before it returns.
That costs a call to that thread and two round trips. On loopback, one thread made 2,000 tiny reads a second instead of 6,800. Only the library does this, so the simulator does not see it.
Its test is `a_reader_of_a_parcel_refuses_a_server_that_has_forgotten_what_another_did`.

## A silent server can fail a hasty read of other parcels

This bug is fixed, as the last paragraph says. If a server falls silent during a read of many parcels whose deadline is under a second, every read of that call fails with `Busy`, although a silent server should fail only its own. No bytes are wrong, and the default deadline of 30 s is not affected.
We had blamed the question to the witnesses, which could wait for a second. But the test still fails within 3 s without them, and the other cause has not been found. [An independent tester](runs/attack-on-the-last-four-fixes.md) found it after the last change of code, and no fix has been tried.

We found the cause later. A server counts as silent after 0.25 s and twice its longest recent round trip, so after one pause that took longer than the deadline. All reads of a call share one transfer, and failed with it.
Such a transfer now gives up on a server that has stalled for half of the time that was left. The call finishes the other reads, and then tries that server again.

That left half of the bug. The wait also had two of the server's usual round trips, and after a pause those alone outlast the call. The wait is now at most three quarters of the time that is left.
The tester's script had failed within 3 s, and then passed 60 pauses of 60. It is now [an ordinary test](../crates/cli/tests/commands/hasty_reads.rs).

## What is still open

A restore of under 700 ms can still go unnoticed in these cases. Seed 2000000004 of `restores` shows the first, and the others are from reading the code.

- No witness that has the mark is prompt. The pool has one server, or the witnesses are silent, over 30 ms late or much further away than the server, for either client.
- A third client's mark has replaced the evidence, or a reclaim has raised the dead client's number, before anybody asks.
- The restore undoes only the claims of a take that has yet to commit.
- The call is not one of those five. To open a parcel asks no witness, and nor does a read that finds its parcel gone. That parcel may have been sealed in the lost time, and is then lost anyway.

**Why no check can cover every restore.** We assume that the restore takes back all of the server's state, that a message can take any time, and that promise 5 holds with any number of other servers silent.
Compare two runs, in which B has an idle session with server S, and hears from nobody else for a second. In the first, A takes a batch, and S is restored to the moment before. In the second, S only pauses, and the other servers are dead.
B sees the same in both, and must take that batch in the second. So it takes the batch in the first, unless A's take had waited for B, which promise 4 forbids since B may be paused.
This covers only a client that hears no witness with the mark in time. With four servers or more, majorities of witnesses would close the gap and bear one silent server, but two would then stop the pool.
Nor can a check save contents. A can still WRITE to a page that it lost until it next hears of its seat, because no WRITE is conditional.
