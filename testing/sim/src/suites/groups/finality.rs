//! `Gone` is final. The oracle fails any play that reads or lists a parcel after a read has called it gone.

use keelring_protocol::client::parcels::Manifest;

use super::script::variant;
use super::stage::perform;

// A freer is cut off, paused or killed between its claim and its commit.
play!("gone/withdrawn-claim", "2 servers, steady: a join 1h; b join 1h; a seal 0; b read 0;
    & at verb a 0 [0 reset 0s free.commit|1 reset 0s free.claim|0 pause 2s free.commit|0 crash 0s free.commit] then a cut 0 2s;
    & a may within 200ms free; wait 500ms; b may read 0; wait 3s; b may read 0;
    wait 9s; b free 0; b read 0; sealed 0");

// The same for a leader that frees the parts of a group.
play!(
    "gone/withdrawn-claim-of-a-leader",
    "2 servers, steady: a join 1h; a [seal 0|seal 0,1|pair 0,1]; b read 0; leader far 50ms;
    & at verb leader 0 1 reset 0s free.claim; & a may close;
    400 times b may read 0 then wait 20ms; await; wait 9s; b read 0; sealed 0"
);

// A list that is made meanwhile has the parcel, which is whole again afterwards.
scene!("gone/list-beside-a-claim", 0..2, |seed, traced| {
    let text = "2 servers, steady: a join 1h; b join 1h; a seal 0;
        & at verb a 0 1 reset 0s free.claim then a cut 0 2s; a may within 200ms free";
    perform(text.into(), seed, traced, false, async |stage| {
        let lister = stage.runner("b");
        let member = lister.member().expect("it has joined");
        let during = lister.list(&member).await;
        stage.play("wait 4s").await;
        let after = lister.list(&member).await;
        if (during, after) != (Ok(1), Ok(1)) {
            stage
                .world()
                .fail("parcel_risen", format!("lists give {during:?}, and then {after:?}"));
        }
    })
});

// A group ends while a stray's server is silent. That delays the answer for its own parcel, and for no other. The stray is where
// it was sealed, or is a moved part itself.
play!("gone/end-beside-a-stray", "5 servers, steady: a join 4s; a pair 0,1; [let S 0|let S 2; drain 4,3,0; wait 9s; add 3,4]; a pair 1,3; b read 0;
    down $S 60s; whole 30s; wait 3s; [a may within 3s close|a leave then lapsing]; wait 9s; b cannot read 0; b read 1; wait 60s; b read 0; sealed 0");

// A removed server delays nothing.
play!(
    "gone/end-beside-a-removed-stray",
    "3 servers, steady: a join 1h; a pair 0,1; b read 0; down 0 1h; whole 30s; wait 3s; a may within 3s close;
    wait 3s; b cannot read 0; abandon 0; wait 3s; b read 0"
);

// A group has ended everywhere but on a root's server, whose own pages an open parcel still gives.
scene!("gone/end-beside-a-root", 0..4, |seed, traced| {
    let text = "3 servers, steady: a join 4s; a seal 0,1; b read 0; leader cut 0 30s; wait 2s";
    perform(text.into(), seed, traced, false, async move |stage| {
        let reference = stage.oracle().parcels[0].reference.expect("it was sealed");
        let reader = stage.runner("b");
        let parcel = Manifest::load(&reader.shipper, reference).await.expect("it is whole");
        stage
            .play(&variant(
                "[a may within 3s close|a leave then lapsing]; wait 9s; holds 1 0",
                seed,
            ))
            .await;
        let whole = reader.read(0).await;
        let range = parcel.read(&reader.shipper, 0, &mut [0; 8]).await;
        if whole == Ok(false) && range.is_ok() {
            stage.world().fail("parcel_risen", "a parcel was gone, and a range is read".into());
        }
        stage.play("wait 30s; b read 0; sealed 0").await;
    })
});

// A free waits for a leaf's server, while a drain takes the marked root away. The freer has left its seat there by then.
play!(
    "gone/free-behind-a-drain",
    "3 servers, steady: a join 1h; a seal 0,1; let C [3s|6s]; & at verb a 1 0 cut_both $C free.claim then drain 0 then [wait 0s|remove 0];
    a insists within 20s free; await; b insists read 0; wait 6s; sealed 0"
);

// A removed server's parcel is gone although another server is down.
play!(
    "gone/beside-an-unrelated-outage",
    "4 servers, steady: a join 1h; a seal 0; abandon 0; wait 3s; down 1 30s; wait 3s; b within 1s read 0; a within 1s free 0"
);

// A reader reaches only the one server that has missed an addition.
play!(
    "gone/addition-unknown-to-a-minority",
    "4 servers, steady: drain 3; remove 3; off 3; a join 1h; wait 3s; b cut 0,1,3 60s; a cut 2 60s; leader cut 2 60s; freeze 2 20s;
    promptly add 3; a seal 3; wait 25s; b cannot read 0; wait 40s"
);
