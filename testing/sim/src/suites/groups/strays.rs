//! A silent server has the old copy of a freed parcel, and the hosts of the index that says so are lost.

use keelring_protocol::client::parcels::Manifest;

use super::stage::perform;

const FREED: &str = "3 servers, steady: a join 1h; a pair 0,1; a pair 0,1; b read 0";
const LOSS: &str = "down 0 40s; whole 30s; a insists free 0; risky; wait 3s; leader killed 3s; blank 1,2 1s; wait 60s";

play!("groups/stray-beside-a-lost-index", "3 servers, steady: a join 1h; a pair 0,1; a pair 0,1; down 0 40s; whole 30s; a insists free 0; risky; wait 3s;
    leader killed 3s; blank [1|2] 1s; wait 60s; b read 0");

// All hosts are lost. The single and a later group's pairs cannot be strays, and the doubted pairs are kept until they are freed.
play!("groups/stray-without-an-index", "3 servers, steady: a join 1h; a pair [0,1|1,0]; a pair 0,1; a seal 0; down 0 [40s|70s]; whole 30s; a insists free 0; risky; wait 3s;
    [leader killed 3s|wardens restarted 3s]; blank 1,2 1s; wait 70s; b doubts read 0; b doubts read 1; b read 2; a list; sealed 3; a doubts pair 0,1;
    a:other join 1h; a:other pair 0,1; down 1 3s; a:other read; wait 5s; b free 1; b read 1; sealed 4; [wait 0s|drain 0; wait 9s]; b doubts read 0; a list");

// The wardens have lost their disks too, and the server falls silent again before they have read its shares.
play!("groups/stray-of-a-forgotten-group", "5 servers, steady: a:other join 1h; a:other seal 4*30; a join 1h; a pair 0,1; a pair 0,1; down 0 40s; whole 30s;
    a insists free 1; risky; wait 3s; wardens restored 1s; blank 1,2,3 1s; wait 2s; at verb leader 0 0 cut_both 150s group.read; wipe 1,2,3; wait 160s; b doubts read 1");

// The same for a single, whose server falls silent in a drain just before it is freed there.
play!("groups/drained-stray-without-an-index", "2 servers, steady: a join 1h; a seal 0; a seal 0; & at verb leader 0 0 cut_both 1s free.claim then down 0 40s;
    drain 0; wait 9s; a insists free 0; wait 3s; leader killed 3s; blank 1 1s; wait 70s; b doubts read 0; a list; sealed 2");

scene!("groups/open-stray-without-an-index", 0..4, |seed, traced| {
    perform(FREED.into(), seed, traced, false, async |stage| {
        let reference = stage.oracle().parcels[0].reference.expect("it was sealed");
        let reader = stage.runner("b").shipper;
        let parcel = Manifest::load(&reader, reference).await.expect("it is whole");
        stage.play(LOSS).await;
        if parcel.read(&reader, 0, &mut [0; 8]).await.is_ok() {
            stage.world().fail("parcel_risen", "an open parcel is read after its free".into());
        }
    })
});
