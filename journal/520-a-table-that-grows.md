# 520. A table that grows

## The problem

A part takes a slot of its server's parcel table, and each slot had a body of 1,280 bytes in the server's metadata. So parcels of 16 KiB filled the table at 14% of a server of 4 GiB, and at 1.7% of one of 512 GiB.
`doctor` passed such a server while every put failed. We want half of any server, with no more metadata, and with the parts of format 7 where they lie.

## The options

Only the last was built. The others' numbers are computed.

| Option | Why it lost, or won |
|---|---|
| A fixed table that is large enough | It takes 3.9% of the server, against 0.13% now. |
| Chunks of pages that have both words and bodies | A slot's word is a small number, and a paused sealer, freer or reclaimer may CAS it at any later time. So a chunk could go back only after every seat had confirmed its end. One parcel would also keep a whole chunk. |
| A body in a page, with a fixed word for every four pages, and two bits of the stamp to say which | It needs no further round trip. But the first such part makes every list read 256 MiB of words on a server of 512 GiB. |
| The same in levels, with a word for every 64, 32, 16 and 8 pages | Six bits of the stamp leave 4,096 uses before it comes round. A client that puts and frees in a loop reuses one page, and gets there in seconds. |
| **Dense fixed words, each with a pointer to a page that has the body** | No slot's word lies in a page. The body's page moves in the part's own commit, so there is nothing new to recover, and it comes back with the free. |

The price is 4 KiB for a body of at most 1,280 bytes, and one more round trip to open or free such a part. Three bodies could share a page, but that page would need an owner of its own.

## The details

**The words are paid for by bodies.** Two bodies hold the words and pointers of 160 slots, which make an *annex*. A slot for every six pages takes 6% of the bodies at 4 GiB, and half of them at 512 GiB. No address moves.
An upgrade leaves out each annex whose two bodies are not both empty. So an old table that was a tenth full gets 81% of its annexes, and one that was over 89% full loses room. A new format gives it all.

**A quarter of the direct slots is kept.** A put that gets a server's last pages has none for a body. Without that quarter it would fail with `TableFull` while other servers had room.

**A session stays with one annex.** If sealers chose at random and the table grew by a share whenever four samples were full, a million seals would open about 30 times the annexes that they need.
So a sealer opens one annex, for itself, when its own and four others are full.

**Readers close annexes.** Otherwise one job of small parcels would slow every later list. The two steps are in `ring/table.rs`. Only empty annexes at the end are closed, so one old parcel can keep the lists long.

## The figures

These are single runs of a389573e through Python, with the node, a warden and the client on three cores.

| Server | Parcels | Puts a second | One list | The close |
|---|---|---|---|---|
| 4 GiB | 131,072 of 16 KiB, which fill half of it | 8,560 | 0.36 s | |
| 32 GiB | 1,048,576 empty ones | 14,400 | 3.9 s | 8.4 s, after which the audit found every page |

## Wrong guesses

- The seal's grab of a page for a body first took the notice of a lost lease like any grab. Another part's error then hid that notice from the caller. A storm found that.
- A reader's second look at the word and the body's first word seemed enough. But an annexed slot's next part leaves the old body intact, so the look must include the pointer.

## What remains

- The CASes that mark a root and pair a second root go to the body. A late one can reach a page that has a new holder. It expects 64 bits with half of the nonce, so it wins only on bytes that the holder has not written.
  That relies on a CAS being atomic with respect to a WRITE of the same word, which no real NIC has confirmed.
- A searcher keeps an entry for each part, and reads every head once. That was tried with a million parts, and not with the 22 million that 512 GiB can hold.
