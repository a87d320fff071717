# A guard had a tenth of a second in which to strike

**Found by** a search for tests that can fail by chance. It never showed by itself.

**Cause.** `groups_expire_during_an_interrupted_upgrade` kills a small server's node once that is converted, while two large ones are not. If the script was held up for 0.2 s, the upgrade had ended, and the guard could not be set up. A hold-up of 0.05 s did no harm. The host of a shared machine can take a core away for longer.

**Fix.** The large servers are 60 ms away, so their conversion takes seconds. The guard now bears a hold-up of 2 s, though not one of 5 s. It demands what it did before.

**Cost.** It takes about 14 s longer, nearly all of it asleep.

**Tests.** It holds with and without `--control`, and on commit 80dc559a it still finds all 20 parcels gone.
