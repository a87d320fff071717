//! A join after a confirmed close gets no earlier job's parcels, whatever the wardens have forgotten.

// A member sleeps through its group's close, which the wardens then forget. No echo of the close arrives after 4 s.
play!("groups/sleeper-outlasts-a-close", "2 servers, steady: a join 1h; a seal 0; b join 1h; wardens saved; a alone 6s; b close; wait 4s;
    b join 1h; b seal 0; wardens restored 1s; wait 5s; a too-late seal 1; c join 1h; c list; b close; c read 0; c read; sealed 0; b fresh");

// No share shows that close. Or a server that might have one is silent, while the next job joins.
play!("groups/close-without-a-trace", "3 servers, steady: a join 1h; b join 1h; wardens saved; a alone 6s; b close; wait 4s;
    [wait 0s|down 2 15s]; wardens restored 1s; wait 5s; c may visit 1h; a may within 3s seal 1; wait 12s; b fresh; a too-late list");

// Nor may a close make wardens doubt disks that are current, however often they restart.
play!("groups/restart-after-a-close", "3 servers, steady: a join 1h; b:other join 1h; b:other seal 0; b:other close; [wait 0s|down 2 20s];
    2 times wardens restarted 1s then b:other join 1h then b:other may close; wait 20s; a seal 1; a list");

// A close fails beside a silent server. The name's next group is closed, and then the wardens lose their disks.
play!("groups/remnant-outlasts-a-close", "3 servers, steady: a join 1h; a seal 1; [wait 0s|wardens saved]; down 1 12s; a cannot close;
    b join 1h; [b seal 0|wait 0s]; b close; wardens restored 1s; [wait 0s|wait 3s; c join 1h]; wait 15s; c may list; b fresh; sealed 0");

// A group is forgotten, and its server is silent while the name's next group is made. That one is closed, and may be
// forgotten too. The first keeps its parcel, and later lists say that they could lack it.
play!("groups/name-goes-back", "3 servers, steady: a join 1h; a close; wait 4s; wardens saved; a join 1h; a seal 1; a exit; down 1 12s;
    wardens restored 1s; wait 6s; lapsing; b join 1h; [b seal 0|wait 0s]; wait 12s; [wait 0s|wardens restored 1s]; b close;
    [wait 0s|wardens restored 1s]; wait 5s; b fresh; sealed 1; c read 0; ends; sealed 0");

// Two groups of one name are found, in either order. The later one has the name.
play!("groups/later-namesake", "2 servers, steady: [let S 0 T 1|let S 1 T 0]; a join 1h; a seal $S; down $S 12s; a cannot close; a exit;
    b join 1h; b seal $T; [wait 0s|down $T 15s]; wardens restored 1s; wait 20s; c join 1h; c close; b too-late list; ends");
