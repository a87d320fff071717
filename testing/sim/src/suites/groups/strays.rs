//! A silent server has a copy that was replaced. No free passes over that, and a lost index does not hide it.

use keelring_protocol::client::parcels::Manifest;

use super::stage::perform;

const FREED: &str = "3 servers, steady: a join 1h; a pair 0,1; a pair 0,1; b read 0";
const LOSS: &str = "down 0 40s; whole 30s; a insists within 60s free 0; risky; wait 3s; leader killed 3s; blank 1,2 1s; wait 60s";

play!("groups/stray-beside-a-lost-index", "3 servers, steady: a join 1h; a pair 0,1; a pair 0,1; down 0 40s; whole 30s; a insists free 0; risky; wait 3s;
    leader killed 3s; blank [1|2] 1s; wait 60s; b read 0");

// The stray is where it was sealed, or is a moved part itself. The leader never reaches it, so the freer has to.
play!("groups/free-needs-the-stray", "4 servers, steady: a join 1h; a pair 0,1; [let S 0|let S 2; drain 3,0; wait 9s; add 3]; b read 0; leader cut $S 90s; down $S 40s; whole 30s; wait 3s;
    a cannot free 0; b read 0; wait 30s; a insists free 0; sealed 0; b read 0; wait 60s");

// All hosts are lost. The strays are then the last copies, and count again.
play!("groups/stray-without-an-index", "3 servers, steady: a join 1h; a pair [0,1|1,0]; a pair 0,1; a seal 0; down 0 [40s|70s]; whole 30s; a cannot free 0; risky;
    [leader killed 3s|wardens restarted 3s]; blank 1,2 1s; safe; wait 70s; b read 0; b read 1; b read 2; a list; sealed 5; b free 0; b read 0; sealed 3");

// The wardens have lost their disks too, and the server falls silent again before they have read its shares.
play!("groups/stray-of-a-forgotten-group", "5 servers, steady: a:other join 1h; a:other seal 4*30; a join 1h; a pair 0,1; a pair 0,1; down 0 40s; whole 30s;
    a cannot free 1; risky; wardens restored 1s; blank 1,2,3 1s; wait 2s; at verb leader 0 0 cut_both 150s group.read; wipe 1,2,3; safe; wait 160s; b read 0; b read 1");

// The same for a single, whose server falls silent in a drain just before it is freed there.
play!("groups/drained-stray-without-an-index", "2 servers, steady: a join 1h; a seal 0; a seal 0; & at verb leader 0 0 cut_both 1s free.claim then down 0 40s;
    drain 0; wait 9s; a cannot free 0; leader killed 3s; blank 1 1s; safe; wait 70s; b read 0; b read 1; a list; sealed 2");

// Format 11 has left doubts about the pairs. They are kept until they are freed. The single and a later group's pairs cannot be strays.
play!("groups/doubted-roots", "3 servers, steady: a join 1h; a pair [0,1|1,0]; a pair 0,1; a seal 0; down 0 40s; wait 20s; overlook 0; wait 2s; a free 0; doubt 0;
    risky; leader killed 3s; blank 1,2 1s; wait 70s;
    b doubts read 0; b doubts read 1; b read 2; a list; sealed 3; a doubts pair 0,1;
    a:other join 1h; a:other pair 0,1; down 1 3s; a:other read; wait 5s; b free 1; b read 1; sealed 4; [wait 0s|drain 0; wait 9s]; b doubts read 0; a list");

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

// A free marks one root, and the other's server falls silent. A repair then copies the marked root.
play!("groups/failed-free-beside-a-stray", "3 servers, steady: a join 1h; a pair [0,1|1,0]; b read 0;
    & at verb a 0 0 cut_both 1s root.mark then down 0 60s; a may within 3s free; wait 30s; b cannot read 0; wait 40s; a insists free 0; sealed 0");
