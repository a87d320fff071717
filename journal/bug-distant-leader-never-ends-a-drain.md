# A distant leader never ends a drain beside many refusing hosts

**Open. Found by** a play that was written for the planted bug `refusals-use-up-the-round`, which its old scene no longer caught.

With the leader 200 ms away, this play passes with that bug and without it. From 300 ms it fails either way, with two parts left after 900 s. The cause has not been traced.
The planted bug is gone, so its rule in `mover/guests.rs` has no test that is known to fail without it.

    8 servers, 256 pages, steady: a join 1h; 24 times a seal 1 then a seal 2 then a seal 3 then a seal 4 then a seal 5 then a seal 6;
    a seal 7*60; 4 times a:other% join 1h then a:other% seal 0; leader far 300ms for 900s; drain 0; wait 900s; remove 0 from 1ms
