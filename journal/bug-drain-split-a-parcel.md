# A drain split a `one_server` parcel

**Found by** an independent check of histories. After a drain, a parcel lay on two servers, although each had room for all of it.

**Cause.** Hosts took parts without regard to their parcels.

**Fix.** Before each round, [one host is chosen](../crates/control/src/leader/mover/jobs.rs) for the parts of a parcel that leave a server: the one that has its earlier parts, or else the one that stays emptiest. If the chosen hosts take nothing, others are chosen, and at last any host may take any part.

**Cost.** One parcel moves through one porter.

**What is left.** A parcel is still split if no host has room for it, or if clients fill its host meanwhile. A repair's new copy can be split too.

**Test.** `moves/parcels-stay-together`, with the planted bug `drain-splits-a-parcel`.
