//! A move, a repair or a close overlaps with something else: a long seal, a server that misses the map, or a further loss.

// A leaf leaves its slot while the seal goes on, and a later leaf of the parcel gets that slot.
play!(
    "moves/slot-reused-in-a-seal",
    "2 servers, 4096 pages, 16 to a batch, steady: a join 1h; let N [#8]; a grab 1,0*2560; drain 0;
    a far 250ms for 20s; a may seal; wait 20s; b may read; a tidy; remove 0; a list"
);

// The host of a guest never hears of its index, and the server that has heard is removed.
play!("moves/host-misses-the-index", "2 servers, steady: a join 1h; a seal 0; a exit; leader far 20ms; drain 0; moved; leader cut 1 40s; freeze 1 15s;
    wait 3s; remove 0; off 0; wait 15s; b start; b join 1h; b may within 2s list; wait 30s; b list");

// A new leader has surveyed the pairs, and the pool changes while it ends its predecessor's hold.
play!("moves/change-after-a-survey", "5 servers, steady: a join 1h; a pair 0*9,1*9; a:other join 1h; a:other seal 4; let N [#8]; leader far 20ms; drain 4; moved;
    leader killed 0s; wait 500ms~1.5s; risky; rack 0,1 east; blank 0,1 1s; wait 60s; a list");

// A repair has discarded one copy, and the other is lost. The server with the repair's mark then goes too.
play!("moves/mark-of-a-repair-is-lost", "3 servers, steady: a join 1h; a pair 0,1; a exit; wait 1s; damage 1 root; repair 1; risky; wipe 0; wait 15s;
    [wipe 1|down 1 40s; wait 20s]; b start; b join 1h; b list; wait 30s");

// A slow survey meets a pair whose twin has a later format than the map with which the survey began.
play!("moves/twin-of-a-later-format", "6 servers, steady: a:other join 1h; a:other seal 0*30; a join 1h; a pair 1,3; down 3 60s; wait 30s;
    leader far 800ms from 1 for 5s; rack 2 east; wait 500ms; wipe 0; a insists pair 0,1; wait 2s; leader cut 0 9s; wait 6s;
    a insists free 2; wait 1s; b read 2; a list; wait 30s");

// A lost server's number goes to a server in the rack of the last copy.
play!("moves/lost-number-in-another-rack", "3 servers, steady: rack 0,2 west; rack 1 east; wait 1s; a join 1h; a pair 0,1; risky; abandon 1; add 1 to west;
    [wipe 0|down 0 40s; wait 20s; a cannot list; wait 25s]; a list");

// The pool is founded anew, without its wardens' disks. A member of the old pool's job closes that while a new job runs.
play!("groups/close-from-an-earlier-pool", "steady, [1 server: let S 0|2 servers: let S 0,1]; 9 times a:other visit 1s; a join 1h; wardens restored 5s;
    blank $S 100ms; wipe $S; wait 25s; b start; b join 1h; [wait 0s|b seal 0]; a may close; c start; c join 1h; b seal 0; c list");
