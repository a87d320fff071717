# A list showed a parcel that a read had called gone

An [independent check of clients' histories](runs/after-format-12.md) found it. We repeated it, and that record had a client that died in the parcel's free.

**Cause.** A free first marks the root of a parcel of several parts. Readers then say `Gone`, but lists left out only the marked roots of pairs.

**Fix.** Lists leave out every marked root.

**Cost.** Nobody can find such a parcel by a list and finish its free. A searcher does that once any client joins or leaves the root's server.

**Test.** `groups/list-beside-a-marked-root`.

**That check's other finds.** One run under churn was clean after [the fix of false refusals](bug-one-server-spoke-for-the-pool.md). One of two runs with repeated losses had an `Unreachable`, from a stream.
Its client had been cut off for longer than its lease, so the stream's only remaining copy was probably on the silent server. The parcel's `Unreachable` did not come again.
