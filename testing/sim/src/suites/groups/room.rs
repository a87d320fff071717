//! The wardens do their jobs although clients have every seat or place, stay on a drained server, or never pause.

use keelring_protocol::layout::{Copies, ShareWord};

use super::stage;
use crate::Outcome;

play!(
    "room/end-beside-full-seats",
    "1 server, 2 seats, steady: a join 1h; b:other join 1h; a seal 0*20; b:other seal 0;
    a pause 2s; b pause 2s; & end; wait 1.5s; collected; b exit"
);

// A leader dies in the wardens' seat. Its successor needs that during the quarantine, for a move and for an end.
play!("room/seat-of-a-dead-leader", "2 servers, 2 seats, steady, [tcp|no-keep-alive]: a join 1h; b:other join 1h; a seal 0*3; b:other seal 1;
    a grab 1; b:other grab 1; & at verb leader 1 [#6] crash 0s move seal then leader deposed 1s; drain 0; wait 3s; await; wait 4s; bare 0 200ms;
    a pause 2s; b pause 2s; & end; wait 1.5s; collected; b exit");

// A round copies for 5 s, and the group ends as it begins.
play!("room/end-during-a-long-round", "2 servers, 4096 pages, 16 to a batch, 2 seats, 4096 slots, steady: a join 1h; a seal 1*20;
    b each 600 1 join 1h; b each 600 1 seal 0; a grab 1; b:other grab 1; leader far 2ms; & drain 0; at verb leader 1 0 pause 0s move;
    a pause 2.5s; b pause 2.5s; & end; wait 2.2s; collected");

// The group has shares everywhere, so its repair needs only a place for an index.
play!("room/place-for-an-index", "3 servers: a join 1h; a pair 0,1; a pair 1,2; 5 times a:other% join 1h then a:other% crowded seal 1 then a:other% crowded seal 2;
    down 0 90s; wait 60s; down 1 20s; a within 5s read 0");

// The only server that can take a copy has no place for clients. Then one group ends there, and another comes at once.
play!("room/repair-gets-the-next-place", "3 servers, steady: let N [#4]; a join 1h; a pair 0,1; 5 times a:other% join 1h then a:other% seal 2; a:last join 1h;
    down 0 90s; wait 20s~21s; a:other0 close; a:last crowded seal 2; whole 10s");

// Every server has all the groups that clients can open, and all seats are taken. Then one is lost, and then another.
play!("room/repair-among-the-most-groups", "3 servers, 1 seats, [tcp|old-layout], steady: a join 1h; a pair 0,1; 2 times a:x% join 1h then a:x% pair 0,1;
    3 times a:y% join 1h then a:y% pair 1,2; 3 times a:z% join 1h then a:z% pair 0,2; a:late join 1h; a:late crowded seal 2;
    down 0 120s; whole 60s; wait 10s; down 1 20s; a within 5s read 0; wait 60s; a exit");

scene!("room/high-places", 0..2, high_places);

/// A group has places whose highest bits no link has. Parts are sealed, repaired, read, listed and freed there.
fn high_places(seed: u64, traced: bool) -> Outcome {
    let text = "3 servers, 32768 slots, steady: a join 1h; a pair 0,1".into();
    stage::perform(text, seed, traced, false, async move |stage| {
        let (node, place) = (&stage.pool[2].node, (1 + seed as u16 % 2) << 14 | 5);
        let group = stage.members.borrow().values().next().expect("it has joined").id;
        // The wardens take over a share that they find, and then doubt that they know all of the group.
        node.set_word(
            node.layout.group_word(place),
            ShareWord::from_word(0).opened(group, Copies::Two).word(),
        );
        node.set_word(node.layout.groups_used(), u64::from(place) + 1);
        stage.oracle().run(group).may_be_partly_lost = true;
        let steps = "wait 12s; a seal 2; a read 1; a list; a within 5s free 1; a tidy; down 0 40s; whole 35s; wait 5s;
            down 1 10s; a within 5s read 0; wait 60s; a list; a free 0";
        stage.play(steps).await;
    })
}

// A whole rack is lost, and one server must take the groups of two.
play!("room/repair-of-a-rack", "5 servers, [tcp|old-layout], steady: rack 0,1 east; rack 2,3 west; rack 4 north; 6 times a:x% join 1h then a:x% pair 0,2;
    6 times a:y% join 1h then a:y% pair 1,3; 6 times a:z% join 1h then a:z% seal 4;
    down 0 120s; down 1 120s; whole 60s");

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
