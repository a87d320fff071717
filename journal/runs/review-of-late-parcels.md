# A review of the fixes for late pages of parcels

An independent reviewer tried to make searchers and lenders of seats free a parcel that nobody had freed.

| Fix | What was tried | Verdict |
|---|---|---|
| [Dead sealers and freers](../bug-dead-sealers-and-freers.md) | Seals in progress, rollbacks, frees that time out or are dropped, reused slots, and a repair. | [One loss](../bug-searcher-trusts-an-old-stamp.md), older than the fix, and now fixed. Finishing a free compares nonces, and only a free claims a part. |
| [Parts of a replaced root](../bug-parts-outlive-their-root.md) | By reading: an unknown revision, a wrong clock, another founding, and a number that is added again. | It holds. The records of formats only grow, and clients refuse the root's server by the same test. |
| [A lent seat](../bug-group-ends-without-a-seat.md) | Groups that end beside a lasting group, with four to 64 seats. By reading: a reused entry. | It holds. The entry's life is read after the table. |
| [A distant creator](../bug-distant-creator-loses.md) | By reading: two creators of one name that claim different entries. | It holds. Each looks at all of the name's buckets after it has written the name. |

A temporary script sealed and freed parcels on three servers, with short deadlines and dropped frees. Clients crashed, closed, paused and were cut off at the verbs of seals, frees and searches. Servers restarted, paused and started on a wrong region. In 1,500 runs, every parcel that nobody had freed could be opened.

The fixes changed no existing script or rule of the checker. They gave the new scripts seeds beyond the usual ones. The planted bug `renewal-waits` was reworded, and plants the same fault as before. It had ceased to compile after another change, and was mended.
