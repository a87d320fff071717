//! What a seal or a free must have done before anybody relies on it.

use keelring_protocol::Runtime;
use keelring_protocol::client::parcels::{Failure, ParcelError};

use super::script::variant;
use super::stage::{perform, run};
use crate::base::executor::ms;

// Two servers are cut off one after the other, and are covered. A sealer reaches only those, so no map of theirs names the second.
play!("seals/two-covered-servers", "4 servers, steady: a join 1h; b join 1h; a pair 0,1; leader cut 0 120s; b cut 0,1 120s; wait 25s;
    leader cut 1 95s; a cut 2,3 95s; wait 30s; a pair [0,1|1,0]; wait 20s; b cannot list; wait 50s");

// The same, and the wardens cover the first again before they hear of the second.
scene!("seals/covered-again", 0..48, |seed, traced| {
    let text = "4 servers, steady: a join 1h; b join 1h; a pair 0,1; leader cut 0 140s; b cut 0,1 140s; wait 25s;
        leader cut 1 115s; a cut 2,3 115s; wait 30s; a grab-pair 0,1;
        & at point [#8] 1ms then a unled 40s; a within 60s seal; await; b cannot list; wait 90s";
    run(text, seed, traced)
});

// A freer dies after its mark, in a pool so wide that it has had no seat on the root's server.
play!(
    "seals/death-of-a-freer-from-afar",
    "12 servers, steady: a join 1h; a [seal 0,1|pair 0,1]; wait 60s;
    & at verb b 0 [0|1] crash 0s root.mark free.claim; b may free; wait 9s; a tidy"
);

// A sealer dies before the pairing, and no list comes until the first root's server is silent.
play!(
    "seals/paired-by-a-searcher",
    "3 servers, steady: b join 1h; a join 1h; a pair 0,1; a grab-pair [0,1|0,2,1,0];
    & at verb a 1 0 crash 0s root.pair; a may seal; wait 9s; down 0 8s; b tidy"
);

// The same for a death at any verb of the seal.
play!(
    "seals/searcher-after-any-death",
    "3 servers, steady: b join 1h; a join 1h; a pair 0,1; a pair 1,2; a grab-pair [0,1|0,2,1,0];
    & at verb a [0|1] [#29] crash 0s seal root; a may seal; a crash; wait 9s; down 0 8s; b tidy"
);

// A sealer dies or sleeps before the pairing. What a list has shown then outlasts either server.
scene!("seals/listed-before-the-pairing", 0..12, |seed, traced| {
    let text = "3 servers, steady: b join 1h; a join 1h; a pair 0,1; a grab-pair [0,1|0,2,1,0];
        & at verb a 1 0 [crash 0s|pause 20s] root.pair; & a may seal; wait 500ms";
    perform(variant(text, seed), seed, traced, false, async move |stage| {
        let lister = stage.runner("b");
        let member = lister.member().expect("it has joined");
        let before = lister.list(&member).await;
        let loss = "[down 0 8s|wipe 0; wait 9s|down 1 8s]";
        stage.play(&variant(loss, seed / 4)).await;
        let after = lister.patiently(async || lister.list(&member).await).await;
        if before != after || !before.is_ok_and(|pages| pages > 2) {
            stage.world().fail("parcel_gone", format!("lists give {before:?}, and then {after:?}"));
        }
        stage.play("await").await;
    })
});

// An empty parcel goes to a server that has room, and is refused only if too few have.
scene!("seals/empty-beside-a-full-table", 0..2, |seed, traced| {
    let text = "3 servers, steady: a join 1h; 40 times a may seal 0";
    perform(text.into(), seed, traced, false, async move |stage| {
        let sealer = stage.runner("a");
        let (client, member) = (sealer.client(), sealer.member().expect("it has joined"));
        let copies = vec![&[][..]; 1 + seed as usize % 2];
        let put = async || {
            let until = client.process.now() + ms(3_000);
            let made = client.parcels.seal_copies(&member, b"", (&copies, 0), &[], until).await?;
            client.parcels.free(&[made], until).await
        };
        for _ in 0..20 {
            if let Err(why) = put().await {
                return stage.world().fail("hung", format!("an empty put gives {why:?}"));
            }
        }
        stage.play("40 times a may seal 1 then a may seal 2").await;
        let outcome = put().await;
        if !matches!(outcome, Err(Failure::Parcel(ParcelError::TableFull { .. }))) {
            stage.world().fail("guessed", format!("full tables give {outcome:?}"));
        }
    })
});
