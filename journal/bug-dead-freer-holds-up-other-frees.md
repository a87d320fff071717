# A dead freer holds up other clients' frees

**Status:** open.

**Found by** an independent check of clients' records. A client with a lease of 600 s was killed while it freed eight pairs. Other clients' frees of those pairs then timed out, and so did the group's close. A free of 1,000 parcels could leave hundreds of others too.

**Cause.** A freer's claim on a part can be undone only once its seat is fenced, since a paused freer may still commit. And a free takes its parcels in batches, so one such part keeps it from all later batches.

**Not tried.** The claimed parts must wait for the lease, or for `keelring evict`. The others need not: a free could leave the parcels with marked or claimed roots to the last.

**Test.** The case `dead_freer_holds_up_other_frees`.
