# Ordinary joins passed for a rollback

**Who found it.** An independent test of [the wardens' watch for restores](bug-restore-that-nobody-reports.md#the-wardens-watch-the-counters-that-they-read-anyway), before its release.

**How it showed.** One of three wardens was paused for 20 s, while 1,900 short clients used 16 seats. One bit of a lane's tail flipped. The warden woke, and made everybody refuse the healthy server for good.

**Cause.** One lower counter was proof if a lease word had also leapt by over half a lap. But a joiner skips up to 127 generations, so about 125 ordinary joins of a seat do that. The flipped bit was thus the only evidence.

**Fix.** Lease words are no evidence any more. The proof needs two lower counters. We thought of believing a leap only between two close scans, but nothing bounds how fast clients join.

**Cost.** The wardens now miss a restore that lowers only one counter, such as one that undoes only takes from a single lane. A server has eight lanes by default. The scene `restores/beside-a-paused-holder` had one or two lanes, and now has two or three.

**Tests.** The guard `flip_beside_a_paused_warden_costs_the_server`, and `a_rollback_is_proved_by_two_words_and_never_by_one` with the planted bug `one-lower-counter-is-a-rollback`.
