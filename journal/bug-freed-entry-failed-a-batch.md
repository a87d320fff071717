# One freed parcel failed a whole batch of reads

An independent check of clients' histories found it. A node paused during a batch of five living pairs and a freed one, and all six gave `Busy` after 2 s.

**Cause.** A server must vouch that a parcel is gone. The batch waited for that answer until its deadline, before it read any parcel.

**Fix.** While several parcels are unfinished, such a question gets half of the time that is left. The batch then finishes those that do not need that server, and asks again.

**Cost.** A batch of several freed parcels can give `Busy` if an answer takes over half of its deadline.

**Test.** `a_server_that_stalls_over_a_freed_pair_fails_no_other_read_of_the_batch`.
