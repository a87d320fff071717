# A newcomer reads the documents

**Status:** stands.

A reader who knows RDMA, and had not seen the source, read the README and every page in `docs/` at c890597. The reader then tried their instructions, and rewrote the unclear places with the help of the source.

## The instructions

| Tried | Result |
|---|---|
| The README's demonstration, and its example 40 times | They worked. |
| A program from `rust.md` alone, with every example | It compiled and ran. The reader had to guess the arguments of `grab_up_to` and `flush`, and guessed right. |
| `up`, `init`, `memnode`, `format`, `status`, `doctor`, `audit`, `limit`, `key`, `server drain` and `server remove`, and `keelring-lab parcels` | They worked as written. `evict` and `group end` were given only unknown names, and gave clear errors. |

**In a debug build, the first grab after `connect` was refused in 5 of 13 runs.** The machine had more than twice as many runnable threads as cores. The release build of the README's example was never refused.
A refusal is allowed, but a newcomer's first program is usually a debug build. The cause was not investigated.

The reader did not try the package, systemd, RDMA, C, Python, Dask, DataFusion, `top`, `server add`, or a run on several machines.

## What the reader could not follow

| Page | The trouble |
|---|---|
| README | "Slot", "fence" and "parcel" came without a meaning. The text did not say what a lease is a lease on. |
| Architecture | The page needs the protocol's terms, but did not say to read that page first. "Return set", "lanes" and `flush` were not defined. "Short grabs" sounded like small grabs, and meant short deadlines. |
| Rust, C | "Lease" was not defined, `flush` was missing, and the first argument of `put` was unexplained. The "deferred return" appeared on no other page. |
| Operations | "Ledger", "keep-alive", "ring" and the `.witness` file were not defined. The sentences on open files, on the 17th removal and on 1,024 evictions could not be followed. "The thread" was never named. |
| RDMA | Step 4 did not say where to continue. The two limits spoke of a "mark" that no page explained. |
| Protocol | "Node" and "warden" were used before their definitions, and "settings" had none. "Restates a slice", "at a sixteenth", "that batch" in a merge, and the heartbeat's step could not be followed. |
| Transfers | The sentence on revoking had two clauses about time, and "1 and 4" had no labels. |
| Parcels | "Root" and "watcher" were not defined. The rule for a longer keep time gave no reason, and "part" had two meanings. |
| Promises | The column "Violations" was unexplained, and so was "room for a quarter of the clients, or for none". |
| Workloads | "Miss", "excuse" and "probe" came before their definitions, and "run" has two meanings. |

Each of those places has been rewritten, and the pages have no more words than before. The architecture now also describes the timer for refills, the rotation and distant waiters.

## What is still hard

- Promise 4 has three conditions in one table cell. Any shorter wording changed its meaning, so it stands.
- "Fence" means both the CAS on a lease word and the transport's flag, and "drain" means both an operator's command and the end of a benchmark.
- A transfer to a silent server fails "after 0.25 s and 18 round trips", and no page says why.
