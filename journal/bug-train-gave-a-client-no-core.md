# A test's train of pauses could give a client no core

**Status:** open. One cause is mended, but [the failure came back](#it-failed-again).

**Found by** a full run of CI, in which `trains.py` lost two leases in place of one. Eight repeats on a quiet machine passed.

**The cause.** The test lets a client run for 10 ms between pauses of 2 s, and measured that by its own clock. If the client gets no core in that time, two pauses become one of 4 s, which rightly ends its lease.
With real-time processes that took two of four cores for 30 ms in every 180, the test failed in four runs of four, with 1 to 8 further leases lost.

**The fix.** A run goes on while a thread of the client still wants a core, until the client has had about 10 ms of processor time, and for at most 0.2 s more. A client that sleeps is paused again as before.

**A second reader** found the first version less strict, since a stretched run can allow a round trip that 10 ms do not. That is still so, for the runs that are stretched. On the reader's advice the stretch has a limit, and is printed. The client that must lose its lease gets none.

**The test.** The final version passed four runs of four beside those processes, and stretched 3 to 7 of its 475 runs by over 10 ms. In four quiet runs it stretched none so far.

## It failed again

With that change, `scripts/test lint stand-in` lost one further lease again. So the cause above is not the whole story, and this may be a real loss.
The job passed at 9e5f6f7d and e1f0afde, and failed at b34a126f and e9865ba7, between which only the fast grab's choice of a reserve changed in the product. Run by itself on the same build, the script passed twelve quiet runs of twelve.
Nobody has traced the client that lost its lease. Three suspects are a pause that the script itself makes too long, a node that is held up, and the client's new [watch on its pool file](bug-client-ignored-its-demand-for-tls.md), which is due at the end of every such pause.
