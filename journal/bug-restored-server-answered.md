# A restored server answered from its old state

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

## What is still open

A session can survive a restore, if it carried nothing in the lost time. [Such a client now misses none of its own writes, and asks the other servers first if it has been away for 700 ms.](bug-session-survived-a-restore.md)
What is left is a restore that takes less than that from the snapshot to the next reply, and that undoes only what *another* client did. The surviving client can then take pages that the other holds, or see old parcels.
That lasts until the other client's next renewal, or until anybody opens a session. The test in `testing/known-issues/restored_machines.py` winds the memory back under a running node.

**No check between B and S can close this.** Compare two runs in which client B has an idle session with server S.

1. Client A takes a batch from S. S is restored to the moment before, and is running again after a time *t*.
2. S pauses for the time *t*, and A does nothing.

The memory of S is the same in both, with its node's clocks, counts and connections. B has seen the same too. In the second run, promise 4 makes B take that batch. So only a word from A or from a third machine can stop B in the first.

That rules out anything that B's connection or requests could carry, such as a nonce, a count or a key. Each is a function of what B and S have seen, and that is the same in both runs.
A count in the node's private memory would pass our test, which cannot wind that memory back. A real restore does.

| What could carry that word | Why it does not close the gap |
|---|---|
| B reads the age marks after every take and every read. | A's mark must be there before A uses its pages, so A waits too. If the other servers are silent, or the pool has only one, promises 4 and 5 make both go on without them. While one is slow, its round trips come on top of every take, which made returns late in the attempt above. |
| The node's clock, which its replies carry. | A clock that falls behind, or a node that has not run, shows only that time has passed, as in a pause. Each pause of over *t* would then cost a check, and a shorter restore would still pass. That only moves the 700 ms. |
| The node's connection with A, which the restore breaks. | The node learns that only from A's next packet, and A may be paused or dead. |

While everybody who knows of the lost time is silent, the same two runs look alike for any *t*. The server must lend within a second, since it may only have paused.

### What is left to try

The gap can be closed only by making the marks synchronous. A taker would WRITE its mark, READ the others' marks and compare them with S, all before it hands a page out. Of two takers, at least one then sees the other.
Their witnesses must overlap, so each needs answers from more than half of the other servers.

| Servers | What one silent server would then do |
|---|---|
| One | There is no witness, so no fix is possible. |
| Two or three | It would stop every other server, against promise 5. Going on without it reopens the gap. |
| Four or more | Nothing. But every take, and every read or list of parcels, would get two more round trips in a row, and each seat would need a place of its own for its mark. |

The last row has not been built. The nearest attempt is [the one above](#a-machine-that-is-restored-with-its-ram), which made returns late with only one more round trip.
It would not save contents either. A can still WRITE to a page that it lost, in the time until it next hears of its seat, because no WRITE is conditional.
