# Watchers that lived for 1.5 s reclaimed nothing

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** No warden ran, and every client closed after 1.5 s. A dead client's pages never came back, and its group never ended.

**The cause.** A detector's count outlived it only as the suspected bit, which stands for half a lease. A group's word was aged only after 2 s.

**The fix.** Each seat has a new word, its tally, in which detectors keep their count. They raise it as they scan, once their session has lasted for a second, and when their client closes.
A quarantine is tallied too, at a close, or the dead client's seat would never be free again.

A count that exceeded the real silence could give a page two holders, and the holder never touches the tally. So the tally has a 40-bit digest of the lease word, the sequence number and the holder word, and counts only while those are the same.
The lease word alone could wrap, and the sequence number alone can miss a CAS that landed without its FAA. Together they never repeat.

A watcher in its first 3 s now ages a group's word after one second. That could come between the READ and the CAS of a distant member every time, so a member repeats a CAS at once if it has lost only to ageing.

**The tests.** Seeds 75 to 78, 80 and 81 of the suite `leases`, in [`watchers.rs`](../testing/sim/src/suites/watchers.rs), demand the recovery. Seeds 82, 85 and 87 demand that brief watchers spare the living.

**The cost.** The format is now version 6, with 8 more bytes for each seat. A session's first scan takes one more round trip if there are other clients. A close takes two more, for at most 150 ms, unless every other seat was seen renewing.

## Groups

**How it showed.** Clients that lived for under a second ended no group, even if their lives overlapped. An independent tester of histories also found that clients of 1.6 to 4 s stretched a keep time by up to 90%.

**The cause.** A watcher's count of a group went into the word only every second or two, and the rest went with the watcher.

**The fix.** A client that closes reads its entries once more, and ages them by its count. Its session must have lasted for a second, with those that it has relieved. So that a distant member is not starved, the count must be at least half a second, unless the client wrote the word itself.

**The test** is `watch_briefly` in `suites/groups/leftovers.rs`.

**The cost.** A close takes up to four more round trips on a server that has a live group, within the same 150 ms.

## What is still open

A word does not say when it was aged. So a watcher loses the time between another's ageing and its own next scan, and each count is rounded down to 0.1 s. Where only brief clients watch, a long keep time is therefore still stretched in proportion.
