# A claim names its claimer, and a ticket is only a hint

**Status:** adopted, in `f213575`. [The protocol](../docs/protocol.md) describes the result.

## The problem

30,720 threads must share one free list at 25 million pages a second each way, using
only READ, WRITE, CAS and FAA, and no page may be lost when any of them dies between two verbs.

## The options

The figures in this file are other people's, from papers and published benchmark logs. We have no
RDMA hardware and did not repeat them.

These are the queues that we could have copied, and what each does when a claimer stops. None was built here, so this comparison is on paper.

| Queue | A claimer stalls | A claimer dies | Lesson |
|---|---|---|---|
| BCL's circular queue; DPDK's ring | everyone behind it spins | wedged | Never publish in ticket order. |
| Vyukov's bounded queue | the ring looks empty or full there | wedged | A stamp on each slot is right; waiting on it is not. |
| LCRQ, SCQ, wCQ | it is passed or helped | its item is lost | Lock-freedom is not conservation: the slot must say *who* claimed it. |
| ODRP | (runs on the NIC) | the server's CPU scans a table | Not CPU-free when it matters. |
| FineMem (bitmaps) | no effect | the server's CPU scans a log | One CAS for each allocation cannot reach our rate. |

Queues that undo an FAA when they find the ring empty skip or repeat a ticket, so we never subtract.

## The choice

1. A ticket is only a hint. Ownership moves by a CAS on the slot that leaves the claimer's owner tag.
2. A move is committed by a CAS on the claimer's own lease word, which a reclaimer can fence.
3. So every half-done move can be finished or undone by anyone, from what is in remote memory.

The hand-off in 1 to 3 came to us model-checked for a pool of two pages. The counters, the ledger, the
leases and the sweep were reasoning only, until the [simulator](11-simulate-the-shipped-code.md) ran them.

## Wrong guesses

We expected the NIC's rate of atomics to be the first limit. Over TCP it never was, because the processors ran out
first ([decision 12](12-batches-and-a-reserve.md)).

## What a NIC gives

| Known | Source | What we did about it |
|---|---|---|
| One word takes about 2 M atomics/s, and words with the same low 12 address bits share a lock. | Kalia et al., ATC '16 | Each server must supply 6.25 M pages/s each way, so no atomic may be spent per page. A slot carries a batch of up to 1,024 ids. The counters are adjacent words. The emulator caps the *whole server* at 2 M/s, so that lanes cannot flatter us. |
| A round trip is about 3 us. | perftest logs | 12 us is four round trips, with nothing to spare for queueing. So workers pop a local reserve, and the ring is off their path. A cold take is three round trips. |
| An atomic is one aligned 8-byte word. | the verbs specification | Lease, commit point and fence are packed in one word, so that no two of them can disagree. |
| A WRITE to a word that atomics touch can vanish. | the same | After formatting, no such word is ever written. |
| A long READ is no snapshot. | the same | Bodies and ledgers carry checksums, and count only if a later CAS shows that nothing moved. |
| After a timeout, a verb may have run, or may still run. | the same | `InDoubt` is an outcome of its own. No verb in doubt is ever posted again under the same generation, but for CASes that name our own owner tag. |
| Nothing that a client can do revokes another's access. | Mu; FineMem | Memory that a fenced WRITE could hit holds no page and is quarantined. Page data needs the keep-alive. |
