# 820. A seal without an answer makes a parcel too

**Status:** adopted, in [the judge of `changes`](../testing/outsider/src/changes/judge/mod.rs). The checker was wrong, and the product was right.

## The problem

`keelring-outsider changes` with seed 1 reported eleven cases of `untold`. They were the eleven pages of one grab on server 1. The record has this:

| Time in s | Event |
|---|---|
| 32.724 | Client 21 grabs the pages, and writes them. |
| 32.7486 | It begins to seal them. |
| 32.7489 | It has been killed, so the seal's answer is never recorded. |
| 45.8 to 49.4 | Server 1 is drained and removed. Its region is then deleted, and the server is added with a blank one. |
| 55.5 and later | Other clients get pages with the same numbers. |
| 63.5 and 78.4 | The director finds the parcel, and reads all of it. The bytes are right. |

So the seal had taken effect, and the drain had moved the parcel. The bytes cannot have come from the old pages, whose region no longer existed. Client 21 made no call after its death.
The judge let a drain free a parcel's pages only if it had seen the seal succeed. Our first suspects, the failure detector and the reads, had no part in this.

## The decision

| Option | Verdict |
|---|---|
| Do not judge the pages of an unanswered seal | That would miss a reclaimer which frees the pages of a parcel. |
| Excuse every parcel after any drain | That is weaker than the rule for answered seals. |
| **Without an answer, count from the start of the seal** | Chosen. The drain must still be of that page's server, and lie between the seal and the second grab. Transfers of the page itself, and the bytes of each read, are judged as before. |

`changes --record DIRECTORY` judges a kept record again. That record now passes, with the same 9,009,905 pairs of holds judged, and all ten of its forgeries are caught.
A unit test forges seven records with an unanswered seal, of which six must be refused.
