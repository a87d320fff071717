//! The wardens do their jobs although clients have every seat or place, stay on a drained server, or never pause.

play!("room/end-beside-full-seats", "1 server, 2 seats, wardens-seat, steady: a join 1h; b:other join 1h; a seal 0*20; b:other seal 0;
    a pause 2s; b pause 2s; & end; wait 1.5s; collected; b exit");

// A leader dies in the wardens' seat. Its successor needs that during the quarantine, for a move and for an end.
play!("room/seat-of-a-dead-leader", "2 servers, 2 seats, wardens-seat, steady, [tcp|no-keep-alive]: a join 1h; b:other join 1h; a seal 0*3; b:other seal 1;
    a grab 1; b:other grab 1; & at verb leader 1 [#6] crash 0s move seal then leader deposed 1s; drain 0; wait 3s; await; wait 4s; bare 0 200ms;
    a pause 2s; b pause 2s; & end; wait 1.5s; collected; b exit");

// A round copies for 5 s, and the group ends as it begins.
play!("room/end-during-a-long-round", "2 servers, 4096 pages, 16 to a batch, 2 seats, 4096 slots, wardens-seat, steady: a join 1h; a seal 1*20;
    b each 600 1 join 1h; b each 600 1 seal 0; a grab 1; b:other grab 1; leader far 2ms; & drain 0; at verb leader 1 0 pause 0s move;
    a pause 2.5s; b pause 2.5s; & end; wait 2.2s; collected");

// The group has shares everywhere, so its repair needs only a place for an index.
play!("room/place-for-an-index", "3 servers: a join 1h; a pair 0,1; a pair 1,2; 5 times a:other% join 1h then a:other% crowded seal 1 then a:other% crowded seal 2;
    down 0 90s; wait 60s; down 1 20s; a within 5s read 0");

// The only server that can take a copy is full. Then one group ends there, and another comes at once.
play!("room/repair-gets-the-next-place", "3 servers, steady: let N [#4]; a join 1h; a pair 0,1; 5 times a:other% join 1h then a:other% seal 2; a:last join 1h;
    down 0 90s; wait 20s~21s; a:other0 close; a:last crowded seal 2; whole 10s");

// A member, and a client without a group, hold pages of a drained server when that reboots.
play!("room/drained-server-with-seats", "3 servers, steady: a join 1h; a seal 0; a pair 0,1; a grab 0; b grab 0; drain 0; wait 15s; blank 0 20s; safe; intact; wait 5s;
    a within 5s list; wait 40s; add 0; a list; a read 0; a read 1");

// The member seals its page after all. Lists must show that parcel, or else its loss.
play!("room/seal-on-an-emptied-server", "3 servers, steady: a join 1h; a seal 0; a seal 1; a [grab 0|grab 1,0|grab 0,1]; drain 0; wait 15s; leader cut 1,2 20s;
    a seal; a list; [wait 0s|wipe 0]; wait 25s; a list");

// It does so while the leader is about to note that the server is empty.
play!(
    "room/seal-as-a-server-is-emptied",
    "2 servers, steady: a join 1h; a seal 0; a grab 0; drain 0; moved;
    & wait 5s then b:other visit 4s; at point [#20] 300ms then a seal;
    20 times a list then wait 50ms"
);

// The server is formatted between the seal and its report.
play!("room/loss-before-a-report", "3 servers, steady: a join 1h; a seal 0; a seal 1; a [grab 0|grab 1,0]; drain 0; wait 15s; leader cut 1,2 20s; a alone 9s;
    & a may within 30s seal; wait 100ms; blank 0 100ms; wait 1s; wipe 0; await; wait 25s; a list");

// A sealer dies in mid-commit, and another member never pauses. The count may lack that member's last page.
play!("room/count-of-a-busy-group", "1 server, 256 pages, checked, steady: a join 1h; b join 1h; team 1000; a seal 0; b far 2ms; wardens far 10ms; a grab 0*20;
    & at verb a 0 [#12] crash 0s seal; a may seal; await; a crash; 1000 times b seal 0 then b free; uncounted 1");
