//! No parcel is lost with an index, and none waits for an index's second copy.

use keelring_protocol::Runtime;

use super::stage::perform;
use crate::base::executor::ms;

// The moved part is on server 1, and its index on the three others. Server 1 may be silent when those are lost.
play!("moves/lost-index", "5 servers, steady: a join 1h; [a seal 0|a seal 0,1|a seal 1,0]; drain 2,3,4,0; wait 9s; a seal 1*30; add 2,3,4; wait 20s; [wait 0s|remove 0];
    leader killed 3s; blank 2,3,4 1s; safe; [wait 40s|down 1 60s; wait 50s; b may read 0; wait 20s]; b read 0; a tidy; a free 0; a tidy");

// A dead leader has left a moved part of parcel 2 there too, and that parcel is freed before the index is lost.
// Its first seal is that of a booking.
play!("moves/lost-index-beside-garbage", "5 servers, steady: a join 1h; a seal 0; drain 2,3,4,0; wait 9s; a seal 1*10; add 2,3,4; wait 20s; add 0; a seal 0;
    b grab 2*40,3*40,4*40; & [wait 0s|at verb leader 1 0 pause 0s move] then at verb leader 1 0 crash 0s seal.finish then leader killed 20s; drain 0; wait 9s; await; a free 2;
    blank 2,3,4 1s; safe; wait 70s; c read 2; c read 0; a tidy");

// A moved part is lost with its index. The server on which that copy was first sealed still answers.
play!(
    "moves/lost-index-and-moved-part",
    "5 servers, steady: a join 1h; a pair 0,1; a seal 1*30; drain 0; wait 9s; add 0;
    leader killed 3s; blank 2,3,4 1s; whole 60s; wait 30s; a tidy"
);

// The map goes back to one from before the move, under the same leader or the next.
play!("moves/forgotten-index", "3 servers, steady: a join 1h; a seal 0,1; a pair 0,1; drain 0; wait 9s; stop_forwarding 0; [wait 0s|leader killed 1s];
    wait 20s; b read 0; b read 1; whole 0s; a tidy");

// Only the rebooted server has room, even for an index. When it fails again, the other racks' pairs are still found.
play!("moves/repair-in-a-full-pool", "3 servers, steady: a join 1h; a pair 0,1; 2 times drain % then wait 9s then add %; wait 9s; a pair 0,1; a exit;
    b grab 1*61,2*61; & at verb leader 1 0 crash 0s free.claim then leader killed 30s; wipe 0; whole 60s; wait 3s; await;
    sealed 4; down 0 20s; wait 5s; 2 times c within 5s warily read %; wait 30s");

// The drained server's rack has no room, so its pair stays. The other rack falls silent.
play!("moves/drain-beside-a-full-server", "4 servers, steady: rack 0,2 east; rack 1,3 west; wait 1s; a join 1h; a pair 0,1; a:other join 1h; a:other seal 0;
    b grab 2*64; drain 0; wait 20s; down 1,3 20s; wait 5s; c start; c within 3s read 0; a within 5s list; wait 30s");

// Only one rack has room for an index, so the pair stays where it is, and needs nothing of that rack.
play!(
    "moves/pair-waits-for-a-second-index",
    "3 servers, steady: a join 1h; a pair 0,1; b grab 0*63,1*63; drain 0; wait 5s; down 2 20s; a insists within 9s free 0"
);

// An index gets more copies once there are hosts for them. Its first host then falls silent.
play!(
    "moves/thin-index",
    "3 servers, steady: a join 1h; a seal 0; drain 2,0; wait 9s; add 0,2; wait 20s; a seal 0; down 1 20s; wait 5s; a insists within 5s free 1"
);

// A new leader has surveyed the pairs, and the pool changes while one of its commits is on its way.
play!("moves/change-during-a-commit", "5 servers, steady: a join 1h; a pair 0*9,1*9; a:other join 1h; a:other seal 4; leader far 20ms; drain 4; moved;
    leader killed 0s; risky; & at point [#16] 100ms then rack 0,1 east then blank 0,1 1s; wait 60s; await; a list");

// The map goes back, and a silent server puts the rebuild off. The moved parcel must not pass for gone meanwhile.
play!(
    "moves/rebuild-waits",
    "4 servers, steady: a join 1h; a seal 0; drain 3,0; wait 9s; down 3 30s; wait 3s; stop_forwarding 0;
    wait 5s; b may within 3s read 0; wait 40s; b read 0; a free 0; a tidy"
);

// A power cut takes an index with strays. A new job seals while the last server that had that index is still down.
play!("moves/index-from-before-a-power-cut", "4 servers, steady: a join 1h; a pair 0,2; a pair 1,3; a exit; down 0,1 20s; wait 19s;
    risky; blank 0,1,2 1s; blank 3 40s; wait 25s; b start; b:new join 1h; b:new insists pair 0,1; b:new insists seal 0; wait 60s;
    b:new read 2; b:new read 3; b:new list");

// The server with the most room is slow. It gets the copies only if no other can take them.
play!("moves/slow-host", "4 servers, 512 pages, steady: a join 1h; a pair 0*100,1*100; b grab 2*50; slow 3 450ms 1h; wait 5s;
    [down 0 200s; wait 60s; down 3 5s; whole 0s|b grab 2*462; down 0 200s; whole 150s]; wait 200s");

// The only server with room has had the latest index, and is given up. No page is free until a parcel is freed.
play!("moves/lost-index-in-a-full-pool", "3 servers, steady: a join 1h; a pair 0,1; [let F 1*62,2*64|let F 1*61,2*62; drain 0; wait 9s; add 0; wait 9s]; a pair 0,1; a exit;
    b grab $F; wipe 0; whole 60s; wait 3s; abandon 0; [wait 0s|leader killed 1s|wait 20s; leader killed 1s]; wait 30s;
    c start; c join 1h; c list; c read 0; c insists within 5s free 0; c read 0; b exit; whole 60s; c list");

// The same where a moved part has outlived its index. That must not pass for gone.
play!("moves/moved-part-outlives-its-index-in-a-full-pool", "5 servers, steady: a join 1h; a seal 0; drain 2,3,4,0; wait 9s; a seal 1*30; add 2,3,4; wait 20s; a exit;
    b grab 1*33; abandon 2; abandon 3; abandon 4; safe; wait 30s; c start; c may within 2s read 0; b exit; wait 20s; c read 0");

// One pair's last copy is on a slow server. The other pair does not wait for that.
play!("moves/slow-source", "4 servers, 512 pages, steady: rack 1,2 east; wait 1s; a join 1h; a pair 0*200,1*200; a pair 0,2; a exit; slow 1 450ms 1h; wait 5s;
    down 0 200s; moved; holds 3 1; whole 60s; wait 200s");

// The host with the most room has a narrow link, and short round trips. It gets only one load.
play!("moves/narrow-host", "4 servers, 16384 pages, 256 slots, steady: a join 1h; 8 times a pair 0*1000,1*1000; a exit; b grab 2*6000; leader kbits 8000 to 3; wait 5s;
    down 0 60s; whole 40s; wait 60s");

// A server falls silent at any moment of a list of pairs, which needs an index. The index's other copy answers.
play!("moves/death-in-a-list", "3 servers, steady: a join 1h; a pair 0,1; drain 0; wait 9s; a far 40ms; wait 3s; a list; let N [#6];
    & wait 0s~500ms then [down|freeze] [1|2] 8s; a list; await");

// The latest index lies only on the server that falls silent. The other racks' older index serves a list as it does a read.
play!("moves/list-by-an-older-index", "3 servers, steady: a join 1h; a pair 0,1; 2 times drain % then wait 9s then add %; wait 9s; a pair 0,1; a exit;
    b grab 1*61,2*61; wipe 0; whole 60s; wait 9s; down 0 20s; wait 5s; c join 1h; c within 5s warily list; wait 30s");

// No index answers for a moved part, so a list cannot tell it from garbage.
play!("moves/list-without-an-index", "5 servers, steady: a join 1h; a seal 0; drain 2,3,4,0; wait 9s; a seal 1*30; add 2,3,4; wait 20s;
    down 2,3,4 20s; a cannot within 9s list; wait 20s");

// A power cut takes an index, and a server stays away. A new job lists the parcels that it has sealed since.
play!("moves/new-job-beside-a-lost-index", "4 servers, steady: a join 1h; a pair 0,2; a exit; down 0 20s; wait 19s;
    risky; blank 0,1,2 1s; blank 3 60s; wait 25s; b start; b:new join 1h; b:new insists pair 0,1; b:new within 5s list; wait 60s");

// A list takes 10 s. Another group's drain changes an index every 5 s, for over a minute.
play!("moves/long-list-in-a-drain", "2 servers, 4096 pages, 16 to a batch, 2048 slots, steady: a join 1h; 1000 times a seal 1; b:other join 1h; 20 times b:other seal 0*100;
    a kbits 1000; leader kbits 800 to 1; drain 0; moved; a within 40s list; leader kbits 1000000 to 1; wait 60s");

// The same for one free of many parcels of the draining server.
scene!("moves/long-free-in-a-drain", 0..1, |seed, traced| {
    let text = "2 servers, 16384 pages, 64 to a batch, 8192 slots, steady: b:other join 1h; a join 1h; 6000 times a seal 0; 40 times b:other seal 0*100;
        a kbits 6000; leader kbits 800 to 1; drain 0; moved";
    perform(text.into(), seed, traced, false, async |stage| {
        let (freer, began) = (stage.runner("a"), stage.world().now());
        let group = freer.member().expect("it has joined").id;
        let mut references = Vec::new();
        for parcel in stage.oracle().parcels.iter_mut().filter(|it| it.group == group) {
            parcel.freed.begin(began);
            references.extend(parcel.reference);
        }
        let client = freer.client();
        let outcome = client.parcels.free(&references, client.process.now() + ms(90_000)).await;
        if let Err(why) = outcome {
            stage.world().fail("hung", format!("a long free gives {why:?}"));
        }
        stage.play("leader kbits 1000000 to 1; wait 60s").await;
    })
});
