//! A group loses its shares only on the servers from which all its members have been away for the keep time.

// A cut leaves a member with some servers, and the wardens with the others.
play!("groups/split", "[2 servers, steady: let C 1 D 0|3 servers, steady: let C 1,2 D 0|4 servers, steady: let C 1,2 D 0,3];
    a join [4s|20s]; a seal 0; a seal 1; a alone 40s; a cut $C 40s; leader cut $D 40s; wait 35s; lost 1; sealed 1; a read 0; wait 12s;
    a list; a may seal 1; a seal 1; wait 30s; a tidy; a crash; expires");

// The member dies behind the cut, just before that heals. Its keep time begins only then.
play!(
    "groups/death-behind-a-cut",
    "3 servers, steady: a join 20s; a seal 0; let T [15s|60s];
    a alone 1h; a cut 1,2 1h; leader cut 0 $T; wait $T; a crash; expires"
);

// A dead member's pages are back in time on the servers that answer, and its job's next run is told of that.
play!("groups/death-beside-a-silent-share", "[2|3] servers, steady: a join 4s; a seal 0; a seal 1; a crash; leader cut 0 30s;
    wait 9s; lost 1; sealed 1; wait 21s; [lapsing; back 9s|b start now; b join 4s; wait 2s; b list; b seal 1; b tidy]");

// The leader sleeps as it ends a share that has lapsed. The group has sealed there again when it wakes.
play!("groups/leader-sleeps-in-a-lapse", "3 servers, no-keep-alive, steady: a join 4s; a seal 0; a seal 1; wait 4s; a crash; down 0 25s;
    wait 3s; & at verb leader 1 [#24] pause 20s then leader deposed 1s; wait 9s; lost 1; await; b join 1h; wait 3s; b seal 1; wait 30s; b list");

// Old disks know nothing of the lapse.
play!(
    "groups/forgotten-lapse",
    "3 servers, steady: a join 4s; a seal 0; a seal 1; wardens saved; a crash; down 0 12s;
    wait 10s; lost 1; wardens restored 1s; wait 4s; b join 1h; b list; b seal 1; wait 20s; b tidy"
);

// A member has lost a home long ago. That says nothing to a new leader, which cannot see its other homes.
play!(
    "groups/member-that-has-moved",
    "5 servers, steady: a join 4s; b join 4s; b seal 4; b leave; a cut 2,3,4 1h; wait 20s;
    a alone 60s; down 0,1 40s; leader killed 1s; wait 64s; b join 4s; b list"
);
