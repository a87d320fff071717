# A slow server held up a repair

An independent test of histories found it. One server had round trips of 0.45 s, and the most room. 130 MiB of copies were not restored in 100 s, although two healthy servers had room. A second loss then took 70 of 200 pairs.

**The cause.** Hosts were ranked by room alone. The first took 512 jobs in hand, and gave most of them back only when the round's time was over. No guest counts until its round ends, so one slow host holds up all.

**The fix.** A host is slow if its round trips take 20 ms more than twice the nearest host's. Slow hosts get jobs only if the others have taken none, or no repair while one is due. A round writes no third copy of an index to a slow server. That copy follows when the moves are done.

Giving the surplus jobs back early was rejected, since the round would still wait for the slow host's own load.

**The cost.** A far rack gets guests only when the near ones can take none.

**A slow source** held up the other sources' repairs in the same way. Its parts now come last, under the same rule, which `moves/slow-source` checks.

**A narrow link** with short round trips did the same, as a later test found: 1.7 GiB took over 113 s beside one host at 20 Mbit/s. A host whose WRITEs of one load have waited for a second now counts as slow for two minutes (`moves/narrow-host`). One round still waits for that load.

**What is left.** The parts that only a slow server has, or can take, still move at 1 MiB a round trip for each host.

**Test.** The simulator's `moves/slow-host` catches the planted bug `slow-host-holds-a-round-up`.
