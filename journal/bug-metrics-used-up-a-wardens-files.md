# A warden's metrics used up its files

**Who found it.** An independent test of large pools.

**How it showed.** Under the documented limit, the wardens of 128 servers exited at their start if they had `--metrics`, or admitted no client.

**The cause.** The metrics kept an event loop and a connection for each server, and made a second pair for each look. They also started before the warden's listener.

**The fix.** In a pool of over 12 servers, a look closes its files when it ends, and only 12 looks are under way at a time. Servers that were silent last time have six places of their own, so that they delay no others. The listener starts first.

**What lost.** Sharing a few event loops among the servers would keep the connections, but one server's snapshot would then delay another's timed read, and make it look slow.

**The cost.** The only warden of 64 idle servers had at most 161 files open without metrics. With them it had 625 before, and has 234 now. Its processor time with metrics went from 0.10 to 0.15 cores, in one run each on a busy machine, and with less optimisation in the new build.
In such a pool, each look makes two handshakes in place of one. When many servers fall silent together, the others' figures are late once, by about 2 s for each 12 of them. `keelring top` does the same.

**The tests.** The case `warden_with_metrics_runs_out_of_files`.
