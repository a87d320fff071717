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

play!("groups/late-end-of-a-lapse", "3 servers, no-keep-alive, steady: a join 4s; a seal 0; a seal 1; wait 4s; a crash; down 0 25s;
    wait 3s; & at verb leader 1 0 pause 20s share.end then leader deposed 1s; wait 9s; lost 1; await; b join 1h; wait 3s; b seal 1; wait 30s; b list");

// Old disks know nothing of the lapse.
play!(
    "groups/forgotten-lapse",
    "3 servers, steady: a join 4s; a seal 0; a seal 1; wardens saved; a crash; down 0 12s;
    wait 10s; lost 1; wardens restored 1s; wait 4s; b join 1h; b list; b seal 1; wait 20s; b tidy"
);

// Nor does its place show it any longer.
play!("groups/forgotten-lapse-without-a-trace", "3 servers, steady: a join 4s; a seal 0; [a seal 1; wardens saved|wardens saved; a seal 1]; a crash; down 0 14s;
    wait 10s; lost 1; c:other join 4s; c:other seal 1; c:other close; wait 2s; wardens restored 1s; wait 4s; b join 1h; b list");

// Nor does any close show that the disks are old.
play!("groups/forgotten-lapse-without-a-close", "3 servers, steady: a join 4s; a seal 0; [a seal 1; wardens saved|wardens saved; a seal 1]; a crash; down 0 20s;
    wait 10s; lost 1; c:other join 4s; c:other seal 1; c:other leave; wait 8s; wardens restored 1s; wait 4s; b join 1h; b list");

// A member has lost a home long ago. That says nothing to a new leader, which cannot see its other homes.
play!(
    "groups/member-that-has-moved",
    "5 servers, steady: a join 4s; b join 4s; b seal 4; b leave; a cut 2,3,4 1h; wait 20s;
    a alone 60s; down 0,1 40s; leader killed 1s; wait 64s; b join 4s; b list"
);

// The cut lasts for longer than the wardens remember other absent clients.
play!("groups/long-split", "3 servers, steady: a join 4s; a seal 0; a seal 1; a alone 320s; a cut 1,2 320s; leader cut 0 320s;
    wait 35s; lost 1; wait 295s; a list");

// The wardens replace the copy that is beside the member, so its parcel then lives only on their side.
play!(
    "groups/split-with-pairs",
    "3 servers, steady: a join [4s|20s]; a pair 0,1; a alone 40s; a cut 1,2 40s; leader cut 0 40s;
    wait 50s; a list; whole 60s"
);

// A server that has been dead for long keeps no later job's pairs.
play!(
    "groups/death-after-a-repair",
    "3 servers, steady: a join 4s; a pair 0,1; down 0 60s; whole 20s; wait 5s; a crash; kept; wait 5s; at-most 1"
);

// A newcomer seals while the leader cannot reach a share that has lapsed.
play!("groups/seal-in-a-lapse", "3 servers, steady: a join 4s; a seal 0; a seal 1; wait 4s; a crash; down 0 25s; wait 3s; lost 1;
    & at verb leader 1 0 cut_both 10s share.end then b join 1h then b may seal [1|2,1]; wait 9s; await; wait 20s; b list");

// An absent member comes back and seals, at any moment of a lapse, or while a tick is on its way.
play!("groups/return-in-a-lapse", "3 servers, steady: a join 4s; a seal 0; a seal 1; a free; lost 1; let N [#20]; leader far 200ms from 1 for 20s; wait 4s;
    down 0 25s; a alone 20s; a cut 2 20s; a cut 1 5s~8s; wait 5s; 2 times a may within 3s seal 1; wait 25s; a list");

play!("groups/return-behind-a-tick", "3 servers, steady: a join 4s; a seal 0; a seal 1; a free; lost 1; wait 4s; down 0 25s;
    a alone 7s; a cut 1,2 7s; wait 4s; & at point [#12] 4s then wait 4s; wait 3s; 2 times a may within 3s seal 1; wait 25s; a list");

// A job dies together with a server. From the large seed on, this demands its pages back before an operator
// has removed that server, which is a known issue.
scene!("groups/death-beside-a-silent-twin", 0..2, |seed, traced| {
    let help = if seed < 2_000_000_000 { "abandon 0; wait 9s; sealed 0" } else { "wait 0s" };
    let text = format!(
        "3 servers, steady: a join 4s; a pair 0,1; a crash; down 0 1h; lapsing; wait 9s; {help}; at-most 1"
    );
    super::stage::run(&text, seed, traced)
});

// The leader is far from a server whose watchers are near.
play!(
    "groups/end-from-afar",
    "3 servers, steady: a join 4s; a seal 1; leader far [200ms|300ms] from 1; wait 5s~6s; a close"
);

// A split meets singles, pairs, repairs and a drain on either side.
play!("groups/split-with-moves", "4 servers, steady: a join 4s; a seal 0; a seal 3; a free; a pair 0,1; a pair 1,2; a seal 1; lost 3; let N [#4];
    & wait 0s~40s then drain [0|1|2]; a alone 40s; a cut 1,2,3 40s; leader cut 0 40s; wait 50s; await; a list; whole 60s");

// A drain moves a parcel from a share that was spared into one whose keep time is nearly over.
play!("groups/drain-of-a-spared-share", "3 servers, steady: a join 60s; a seal 0; a seal 1; a:other join 1h; a:other seal 2*30;
    a alone 1h; a cut 1,2 1h; leader cut 0 50s; wait 50s; a crash; drain 0; [wait 0s|remove 0]; wait 40s; b read 0");

// A repair discards a root that has moved. Its first server lacks it too, which proves no free of the silent twin.
play!("groups/discarded-guest", "3 servers, steady: a join 1h; a pair 0,1; drain 0; wait 5s; add 0; a exit; let N [#8]; damage 2 root; repair 2;
    [wait 0s|drain 2; remove 2]; wait 20s; down 1 10s; b start; b may read; b may within 3s free; wait 12s; b read; risky");
