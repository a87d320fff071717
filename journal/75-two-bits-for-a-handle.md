# Two bits for a handle

**Status:** replaced by [330](330-a-handle-carries-its-position.md). It was adopted, in `crates/ffi/src/table/`. It replaces [the first table](22-c-handles-in-blocks.md).

## The problem

C can copy a handle, so the library must record which handles are good. At f0d1979 a record had 16 bytes, in a
table of up to twice the pages held. A return of a random page missed the TLB and every cache, and changed a
second line for its block's count. At the peak, those checks took 23% of the machine. The aim was half the
cost for a grab and a return, with the same checks.

## The idea

A record was large because it stored the page, to catch an altered handle, and a serial number, to catch a
stale one. Neither has to be stored for each page.

- The handle can vouch for its own fields, with a keyed hash.
- Sixteen grabs can share one generation, if their word is used again only when all sixteen have been returned.

What remains for each page is its state: vacant, held, pinned by a transfer, or seized by a batch return. A
return is then one CAS on one word. If lifetimes are exponential, a word lives 3.4 times as long as a page,
which makes 1.7 bytes for each page held, and the scan leaves a third of the words vacant.

The price is that an altered handle is refused with a chance of all but one in a billion, and not with
certainty. A stale handle is refused for certain until its block has been through 2^30 generations.

## Options

    scripts/c-bench 'aged 1 4 400000 1 2e6'                       # processes, threads, held, batch, pages a second
    PAGES=16777216 scripts/c-bench 'aged 320 48 100000 1 8e6'

`BUILT=` points the script at a build of f0d1979. The figures are nanoseconds for each page, of the median turn
in each of three runs. Old and new ran in turn on an otherwise idle virtual machine. Its host was busy during
the first two runs of each.

| Case | Table | Grab | Return | Both, against f0d1979 |
|---|---|---|---|---|
| 320 x 48 threads, 100,000 held | f0d1979 | 216, 116, 121 | 359, 327, 327 | |
| | A word for each page (ad86872) | 59, 55, 59 | 212, 178, 202 | 0.58 |
| | **Sixteen pages a word** (9abc05b) | 44, 43, 43 | 166, 163, 166 | 0.47 |
| 1 x 4, 400,000 held | f0d1979 | 53, 55, 63 | 220, 269, 277 | |
| | A word for each page | 50, 38, 54 | 188, 103, 189 | 0.74 |
| | **Sixteen pages a word** | 36, 35, 24 | 147, 154, 83 | 0.56 |
| The same, 64 pages a call | f0d1979 | 16, 17, 20 | 160, 187, 235 | |
| | **Sixteen pages a word** | 15, 14, 10 | 84, 83, 60 | 0.47 |
| 1 x 1, 4,000 held | f0d1979 | 42, 59, 41 | 56, 80, 55 | |
| | **Sixteen pages a word** | 34, 33, 21 | 37, 36, 22 | 0.70 |
| 1 x 16 at 10 M pages a second | f0d1979 | 82, 212, 76 | 329, 380, 319 | |
| | One cursor (8a1a36f) | 2,782, 2,916, 3,122 | 156, 92, 147 | 7.4 |
| | **Eight cursors** | 360, 247, 1,896 | 154, 156, 129 | 1.25 |

So the aim is met for a fleet and for batches, and missed for a lone process. The figures include the Rust cache
under the table, which was rewritten between the two commits. The two variants isolate the table's part.

The last case got worse: it reached 5.1, 5.8 and 4.6 M pages a second, against 8.3, 5.0 and 10.0. In a profile,
73% of the workers' time was in the Rust cache's pop from a reserve, and 9% in the rest of the grab. Spinning
after a lost CAS there did not help.

With 400,000 pages held, a word for each page took 7.5 MiB more memory than sixteen pages a word.

## Smaller decisions

These were measured on a busy machine with `aged 1 4 400000`, in turn.

| Change | Before | After |
|---|---|---|
| A batch asks for 64 words with `prefetchw` before it checks any handle | return 89, 94 | 52, 48 |
| A single return asks for its word in the same way | return 98, 99 | 87, 73 |
| Taking a word from the free list asks for the next two cache lines | grab 23, 23, 24 | 21, 20, 19 |

A slot has room for one pin. Further pins of the same page are counted under a lock that only those transfers
take. A count for each slot would have cost 64 bytes for each word.

## Wrong guesses

- We expected a table that fits in L2 to make a return nearly free. But threads run on many cores, so the word is
  usually in another core's cache, and fetching it costs most of what a fetch from memory does.
- We expected the processor to overlap a batch's misses by itself. It did so only once the requests had a loop of their own.
- At first `serial` was the hash XORed with the generation. Then adding one to a stale handle's `serial` could
  name the word's next generation, and revive the handle for a page that was no longer held. The generation is
  now multiplied by a secret odd number, and a test tries such handles.
