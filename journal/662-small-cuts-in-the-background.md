# 662. Small cuts do not halve the background

**Status:** open. It follows [573](573-what-the-main-job-still-misses.md).

## The profile

In [the slice of 660](660-where-the-workers-time-goes.md), the background thread took 78 ns a page, against a limit of about 30. Redis's took 51 before its first rewrite of a log. At full size ours takes 105.

| Part | ns a page |
|---|---|
| The kernel, of which waking the node has 8 | 25 |
| The passes over the pages: placing 3.8, gathering 3.6, C's words 2.4, vacating 2.3, restating 1.9, cells 1.7, and the rest | 20 |
| The protocol's cold code, with no function over 1 ns | 24 |
| `memmove`; `malloc` and `memset` | 5; 4 |

The nodes took 30 ns a page, of which the kernel had 21. [672](672-what-a-work-list-costs-a-node.md) is about those.

## The options

Runs in turn differ by 10% on this machine. So two fleets of 48 clients ran at once, one with the change.

| Design | The background's time |
|---|---|
| [A large commit is sent from within its post](662/warm-buffers.patch), so that the next server's commit reuses warm memory | −1.1%, −1.2%, −3.6% |
| The buffers for taken pages and for a record are freed after use, for the same reason | −1.9%, −1.6%, −0.1% |
| Both | −2.5%, −3.1%, −0.9% |
| [Placing a page and entering its id are one pass](662/passes.patch) | −1.1% |
| The cells' pages of memory are touched ahead of their pass | +0.8% |
| Huge pages for the heap, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | +2.0% |

**None of these is kept.** With the first two, `flat-out`'s background took 89 ns a page at full size, and 79 on another such machine without them.

Two smaller changes stay, since they add no mechanism. An outbox that is given whole trades its buffer with the seat's, and the pass over C's words prefetches. With the first two designs they saved 3.0, 5.6 and 1.0%, so by themselves they save about 1%.

## What that shows

We had reckoned that a third of a tick's cold bytes were in buffers that could be shared, and expected 8%. But a tick makes only nine lists, and their kernel time and cold code are 49 of the 78 ns.
If every pass and copy were free, the thread would still take over half of Redis's time. Only fewer visits reach the target, as 573 says, and that is a change to the protocol.
