# One lost seat ended a paused member's group

An independent check of clients' histories found it. A member with a lease of 30 s could not reach one server of four, and was paused for 12 s as its seat there expired. It kept its other leases, and lost its group.

**Cause.** The leader took the fence of any one seat for a death, until it saw another seat renewed.

**Fix.** A member is present while any of its seats is unfenced. So a client need no longer call the wardens about a failing seat that their last reply did not name.

**Cost.** A dead member is absent only after its last seat is fenced, and not its first.

**Test.** `groups/pause-beside-a-lost-seat`, with the planted bug `one-lost-seat-outweighs-the-rest`.
