# Lists of ids with a ledger, in place of owner words

**Status:** adopted. The prototype that lost is commit `b3267e7`.

## The problem

Somebody must know which pages a dead client had. Keelring moves lists of ids through
a ring and writes each move in a ledger, and the ledger is the hardest code that we have. The obvious
other way needs neither: the server keeps a table of owners, clients search it for free pages, and a
warden searches it for a dead client's. If that were as good, we should delete half the protocol.

**The answer.** The lists stay. Two forms of owner word lose outright. A third is about as fast as the
ring, and loses on safety and on a pool that is nearly dry.

## The options

Commit `b3267e7` has the prototype, `crates/owner-word`; the next commit removes it. It runs on the real
memory node with its NIC model, under the benchmark's own load and checker. It has the library's
reserve, much the same refill policy, leases and a warden. It does not reconnect, reuse seats, touch
page contents or answer Empty, which flatters it a little.

| Scheme | An owner word is for | Take | Free |
|---|---|---|---|
| page | one page | READ a window, CAS each free word | a CAS. A late WRITE or FAA would free the next owner's page |
| group | 64 pages | own free pages first, from the fullest groups; else READ and CAS | a CAS, once all 64 are home |
| latched | 4,096 pages, only while their free ones are handed out | CAS, READ 3 bytes a page, one WRITE of all their owners, CAS | a one-byte WRITE; neighbours share one |

### What was measured

    git checkout b3267e7
    cargo run --release -- bench crates/owner-word/aged.toml --json [--set 'clients.owner_words="page"']

That is 82% held, mixed lifetimes, returns in random order, and holdings that swing between clients. The
warm-up ages the tables. The machine was shared and very busy (load 40 to 360 on 32 cores), so trust the
counts, and take rates and cores as rough. Every run is shown. All but the full-size ones were made just
before that commit, with the library as it was when its reserve was new.

**10 M pages/s**, three times in turn: 32 clients, 4 x 4,194,304 pages, and 10 s each for `seconds`,
`warm_up_s` and `load.drift_period_s`.

| | ring | page | group | latched |
|---|---|---|---|---|
| M pages/s grabbed | 10.0, 10.0, 10.0 | **3.9, 4.0, 4.0** | 10.0, 10.0, 10.0 | 10.0, 10.0, 10.0 |
| M pages/s back at a server | 10.0, 10.0, 10.0 | 4.0, 3.9, 3.9 | **0.15, 0.14, 0.16** | 10.0, 10.0, 10.0 |
| misses, % | 0.04, 0.03, 0.03 | **60, 59, 60** | 0.04, 0.04, 0.05 | 0.06, 0.04, 0.04 |
| atomics a page | 0.008 | **2.0** | under 0.001 | 0.004 |
| verbs a page | 0.016 | 2.0 | 0.002 to 0.08 | **0.97** |
| bytes a page | 21 | 28 | 4 to 335 | 39 |
| cores, servers | 1.5, 2.0, 1.3 | 0.7, 0.8, 0.7 | 0.3, 0.2, 2.4 | 1.7, 1.9, 1.9 |
| cores, background threads | 3.2, 3.8, 2.9 | 0.7, 0.8, 0.7 | 1.3, 1.2, 5.0 | 1.8, 2.2, 2.1 |
| pool idle inside clients, at most | 3.7% | 0.3% | **17.7%** | 3.8% |
| pages that the final drain never got | 0 | 0 | **2.5, 2.4, 2.9 M** | 0 |

(The page scheme fell behind and no longer held 82% there. At 3 M pages/s it does, and takes 90 bytes.)

**Other loads**, once each unless more figures are given.

| | ring | page | group | latched |
|---|---|---|---|---|
| flat out, 4 clients of 1 thread, M pages/s | 28, 25, 28 | 3.9, 3.9, 3.9 | 29, 39, 30 | 25, 23, 32 |
| 95% of 4 x 4,194,304 held, 3 M pages/s: misses | 0.07% | 0.06% | **11%** | 0.07% |
| the same: bytes a page | 22 | 232 | 1,174 | 138 |
| one full-size server at Tidewell's 6.25 M pages/s, 40 clients: misses | 0.03% | | | 0.03% |
| the same: verbs and bytes a page | 0.008, 21 | | | 0.98, 33 |
| the same: cores, servers + background | 0.2 + 0.6 | | | 1.5 + 1.4 |
| metadata of a full-size server (the prototype's by arithmetic) | 0.49% | 0.20% | 0.003% | 0.07% |

**Recovery.** One server of 67,108,864 pages, 97% held by 12 clients, and one is killed with 5.4 M pages.

| | ring | page | group | latched |
|---|---|---|---|---|
| what the warden reads | that client's ledger | 512 MiB | 8 MiB | 192 MiB |
| its search and freeing | not timed apart | 4.1 s | 0.05 s | 0.5 s |
| from expiry until a worker had the last page | 0.7 s | not reported; `late_return` | 1.2 s | 2.9 s |

## The choice

**A word for each page** costs two atomics a page. Four servers with 2 M atomics/s each then give 4 M
pages/s, and that is what we got. Freeing by WRITE would at best double it.

**A word for each group** is fast because it has stopped being a pool. One long-lived page pins 63
others, so only 1.5% of returns ever reached a server. Each client keeps the most that it ever had, and
within 20 s nearly all of the free 18% was stranded. That breaks promise 4 at any load, and at 95% held
one grab in nine missed while 8% of the pool sat idle.

**The latched table** is a real rival. It keeps up, has a seventh of the metadata and a fraction of the
code, and in the small pool it used half the atomics and less of the clients' CPU. Against it:

- *Its safety rests on timing.* One WRITE from a fenced client can rewrite the owners of 4,096 pages, and
  nothing would notice. Only the keep-alive stops that, and the keep-alive is not one of the four verbs.
  In the ring a late WRITE can hit only memory that holds no page.
- *A stalled client blocks others.* Its latch cannot be taken away before its lease ends, so a pause of 2 s
  hides a page that somebody else returned to that group. That breaks promise 4. (We reasoned these two,
  and did not provoke them.)
- *Finding pages costs more as they get rare.* The bytes rise from 39 to 138 a page between 82% and 95%
  held, where the ring's stay put. The last page, or a truthful Empty, takes a lap of 192 MiB for each
  client that asks. The search is why its recovery took four times as long.
- *A verb for each page.* That is 60 to 120 times the ring's, at scattered addresses. Our NIC model does
  not limit plain verbs, so it hides this cost. At full size the emulator needed seven times the CPU.

## Wrong guesses

The design assumed that any table needs about an atomic a page once lifetimes mix, as the first scheme
does. Moving the atomic from the page to the search avoids that entirely. Where
the fabric can revoke a client's access and the pool is never nearly full, the latched table is the
simpler allocator.

We also expected groups to strand about as much as holdings swing, 8% of the pool. It was twice that.
