# A ledger of positions

**Status:** adopted, in [`ledger/`](../crates/protocol/src/ledger/mod.rs). It keeps the rolling checkpoint of [05](05-a-ledger-with-no-compaction-pause.md), and replaces its set of ids.

## The problem

At the peak, the set of ids ran 55% of the background thread's instructions, and cost 19 ns for a page taken and given. Every moved id was sorted into a bucket, only to find the pairs that cancel.
A [handle already carried a position](330-a-handle-carries-its-position.md), so a return can say what it cancels. A prototype of that cost 2.7 ns, but could not grow, shrink or be read back.

## What the prototype hid

Its record was the stretch of the array that a take had filled, vacancies included. Three things break that.

| Case | What happens | The answer |
|---|---|---|
| A client keeps ten million pages, and churns a few | The stretch to the next vacancy is the whole array. | A record restates at most five pages for each that it takes. Takes beyond that are listed by themselves. |
| A client returns all but every 64th page | Positions cannot move, because handles have them. The array stays 256 bytes for each page. | A record has only the positions in use: a mask, or a byte each in a sparse row. A lone page costs 6 to 8 bytes. New pages get positions below 4/3 of the pages held, so the high ones die out. |
| Returns come in an unlucky order | The log of one lap passes 8 bytes a page, which is all that a server has. | Above 7.5 bytes a page, records restate more. |

On paper, we rejected renumbering, which needs a second array and a second miss for each return, and a bitmap by id, which takes 16 MiB for each client and server.

The ledger now hands out positions, and does so before the record is written. So workers can have a page at its claim.

## How much to restate

A model with the real cursor held 200,000 pages, and moved 4,000 each way in a commit. Each pair is the most bytes of ledger for a page held, and the bytes written for a page taken and given. The set of ids had about 6 and 12.

| Restated at least, for a give; threshold; at most, for a take | Scattered returns | Oldest first | Newest first | Only a quarter churns |
|---|---|---|---|---|
| 1.5; 7.0 and 7.4; 3 | 7.9, 14.2 | **8.9**, 22.9 | 6.6, 18.4 | 7.8, 20.5 |
| 0; 7.0 and 7.2; 3 | 7.2, 14.5 | **8.6**, 21.7 | 7.6, 18.7 | 8.0, 20.5 |
| 1; 7.0 and 7.2; 2 | 7.9, **23.2** | **8.9**, 22.2 | 7.7, 19.0 | **8.1**, 20.7 |
| 1; 7.0 and 7.2; 6 | 7.6, 14.9 | 6.8, 22.7 | 5.6, **27.9** | 6.5, **27.7** |
| **0; 7.5; 5** | 7.6, 14.3 | 7.6, 20.6 | 7.7, 18.0 | 7.8, 20.4 |

We first guessed that a fixed share for each give would bound the log, as it did before. It does not: a take that lands ahead of the cursor is written twice in one lap. What matters is that the cursor keeps up with the takes.
The price is more bytes on the wire, by a fifth with scattered returns. A seat that only takes writes 4.2 bytes a page in place of 6.

A narrow link, or tight ledger space, caps what a record restates. A busy ledger can then pass 8 bytes a page, until its client is idle for a moment. Each seat's own 52 KiB cover that.

## A stopped pool of format 7

The segments, their owner words, the fragments and their checksums are unchanged, and so is the ledgers' area. Only a record's bytes differ, and this reader must never see an old one.
So `keelring upgrade` must leave no seat with a log tail. It needs the old `Record::replay` and a plain set, about 60 lines, to list each seat's pages and its newest record's moves.
It finishes those moves, writes the pages into FULL slots, and then clears the log tail and the seat's owner words. A ledger that fails its checks makes the seat CORRUPT, as today. A pool whose clients all closed has no ledger at all.

Figures are in [461](461-a-return-carries-its-index.md).
