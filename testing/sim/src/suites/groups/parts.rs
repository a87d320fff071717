//! What a seal or a free leaves when it is broken off. The group lives on, and must soon have only whole parcels.

use std::rc::Rc;

use keelring_protocol::admin::Operator;
use keelring_protocol::client::parcels::{Failure, Manifest, ParcelError};
use keelring_protocol::layout::Part;

use super::stage::{Stage, perform};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::operator::until_done;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::run::lifecycle;
use crate::world::World;
use keelring_protocol::Policy;

// A warden finds the parts.
play!(
    "groups/death-in-a-seal",
    "2 servers, steady: let S [0|1]; b join 4s; a join 4s; a seal $S,0; a seal 1; a grab 0,1;
    & at verb a $S [#19] crash 0s seal; a may seal; a crash; wait 9s; b tidy"
);

play!(
    "groups/death-in-a-free",
    "2 servers, steady: let S [0|1]; b join 1h; a join 1h; a seal $S,0; a seal 0,1;
    & at verb a $S [#19] crash 0s free take.finish; a may free; a crash; wait 9s; b tidy"
);

// This parcel has so many parts that its root links to further links.
play!("groups/death-in-a-long-free", "2 servers, 40960 pages, 256 to a batch, 256 slots, steady: b join 1h; a join 1h; a seal 0*34304,1;
    & at verb a [0|1] [11|22] crash 0s free take.finish; a may free; a crash; wait 9s; b tidy");

// The sealer lives on, and is cut off for longer than the seal's deadline or its lease.
play!(
    "groups/failed-seal",
    "2 servers, steady: a join 1h; a seal 0,1; a grab 0,1;
    [let C 1.5s D 500ms|let C 7s D 500ms|let C 7s D 30s|let C 300ms D 0s];
    & at verb a [0|1] [#24] cut_both $C seal; a may within $D seal; wait $C; wait 5s; a tidy"
);

// A part has no root for a long time, while its sealer has no seat there or the server is draining.
play!(
    "groups/late-root",
    "2 servers: a join 1h; a seal 0,1; a grab 0,1; down 0 9s;
    & wait 400ms then a cut 1 15s then wait 8.4s then a cut 0 2s; a seal; wait 8s; a tidy"
);

play!(
    "groups/late-root-in-a-drain",
    "2 servers: let N [#5]; a join 1h; a seal 0,1; [wait 0s|a free]; a grab 0,1; drain 0; wait 2s~3s; & down 1 2s;
    & wait 50ms then a cut 0 2s; a seal; wait 3s; a tidy"
);

// A close does not wait for a member that has died in mid-seal.
play!(
    "groups/close-beside-a-dead-sealer",
    "1 server, steady: a join 1h; b join 1h; b seal 0; a grab 0*3;
    & at verb a 0 [#16] crash 0s seal; a may seal; a crash; b within 2s close; back 9s"
);

// A session breaks in a seal or a free, and its client goes on. The group's count of pages must come right.
play!("groups/recount", "3 servers, steady: a join 1h; a seal 0*2; & at verb a 0 [#3] cut_both 3s [seal.finish|seal.commit|free.commit];
    a seal 0*3; a free 0; wait 100s; counted 3");

play!(
    "groups/recount-of-a-busy-group",
    "3 servers, steady: b far 20ms; a join 1h; b join 1h; a seal 0; a free;
    let N [#3]; let G [55|60|65|70|75|80|85|90|95|100|105|110|115|120|125|130|135]ms;
    & at verb b 0 0 reset 0s seal.finish; b seal 0*3; wait 1.5s;
    48 times a seal 0 then wait $G then a free then wait $G; wait 100s; counted 3"
);

// A repair has discarded one parcel's first part. Its other pages stay until it is freed, and then go even if
// the freer dies.
play!("groups/death-beside-a-damaged-parcel", "2 servers, steady: a join 1h; a seal 0,1; a exit; wait 1s; damage 0 leaf; repair 0;
    b start; c start; b join 1h; b seal 0,1; & at verb b 0 [#13] crash 0s free take.finish; b may free; b crash; wait 9s;
    c may free; sealed 1");

play!("groups/death-in-a-damaged-parcel", "3 servers, steady: a join 1h; a seal 0,1,2; a exit; wait 1s; damage 0 leaf; repair 0;
    b start; c start; wait 5s; sealed 2;
    [& at verb b 2 0 cut_both 1h free.claim then wait 100ms then b crash|& at verb b 0 2 crash 0s free|& at verb b 0 3 crash 0s free|& at verb b 0 4 crash 0s free];
    b may free; wait 9s; sealed 0");

// The searcher's link was slow for one search.
play!(
    "groups/death-after-a-slow-search",
    "2 servers, steady: a join 1h; a seal 0,1; b start; wait 2s;
    wardens far 650ms for 2.5s; a far 650ms for 2.5s; wait 3s;
    & at verb a 0 4 crash 0s free take.finish; a may free; wait 9s; sealed 0"
);

scene!("groups/lost-links", 0..2, lose_links);

/// Server 1 has a parcel's second part of links, and loses its memory. A part below those links is on
/// server 0. It must stay until the parcel is freed, and must then go, even if the freer dies.
fn lose_links(seed: u64, traced: bool) -> Outcome {
    let count = Part::LINKS_MAX * Part::PAGES_MAX;
    let free = match seed % 2 {
        0 => "a free 0",
        _ => "c start; & at verb c 0 11 crash 0s free take.finish; c may free 0; wait 9s",
    };
    let text = format!(
        "2 servers, 40960 pages, 256 to a batch, 256 slots: b visit 1h; a join 1h; a seal 0*{count},1,0*2; a seal 0;
        wipe 1; wait 8s; sealed {}; {free}; sealed 1", count + 3
    );
    perform(text, seed, traced, false, async |_| {})
}

scene!("groups/stamp-comes-round", 0..8, |seed, traced| {
    perform("2 servers, 8 slots: a join 1h".into(), seed, traced, false, wrap_a_stamp)
});

/// A searcher has seen a part, which is then freed. While no seat changes, its slot is used until the stamp
/// comes round. The part that then has the same slot and stamp must outlive its sealer.
async fn wrap_a_stamp(stage: &Rc<Stage>) {
    let node = &stage.world().node;
    let addresses = Vec::from_iter(node.layout.table().map(|slot| node.layout.slot(slot)));
    let table = || Vec::from_iter(addresses.iter().map(|&address| node.word(address)));
    let empty = table();
    stage.play("a seal 1,0; b start; wait 5s").await;
    let seen = table();
    loop {
        stage.play("a free; wait 10ms").await;
        // This stands for 2^18 uses of the slot, less one.
        addresses.iter().zip(&empty).for_each(|(&address, &word)| node.set_word(address, word));
        stage.play("a seal 1,0; wait 10ms").await;
        if table() == seen {
            return stage.play("a exit; wait 9s; b join 1h; b tidy").await;
        }
    }
}

// A late WRITE lands on the root of a parcel that a reader has opened. Nobody has freed it, so it is not gone.
scene!("groups/damage-to-an-open-parcel", 0..1, |seed, traced| {
    perform("1 server: a join 1h; a seal 0".into(), seed, traced, false, async |stage| {
        let (reader, parcel) = (stage.runner("a").shipper, stage.oracle().parcels[0].reference);
        let manifest =
            Manifest::load(&reader, parcel.expect("it was sealed")).await.expect("it is whole");
        stage.play("damage 0 root").await;
        let outcome = manifest.read(&reader, 0, &mut [0; 8]).await;
        if outcome != Err(Failure::Parcel(ParcelError::Corrupt { server: 0 })) {
            stage
                .world()
                .fail("parcel_gone", format!("a root is damaged, and a read gives {outcome:?}"));
        }
        stage.play("a exit; wait 1s; repair 0").await;
    })
});

// The freer of a damaged parcel dies at its first verb, the mark. Without the mark the remains must stay whole,
// and with it they must all come back.
scene!("groups/death-at-the-mark", 0..4, |seed, traced| {
    let text = "3 servers: a join 1h; a seal 0,1,2; a exit; wait 1s; damage 0 leaf; repair 0; b start; c start; wait 5s";
    perform(text.into(), seed, traced, false, async move |stage| {
        let node = &stage.world().node;
        let checksums =
            || Vec::from_iter(node.layout.table().map(|slot| node.word(node.layout.part(slot))));
        let unmarked = checksums();
        stage
            .play(&format!("& at verb b 0 {} crash 0s free; b may free; wait 1ms", seed % 2))
            .await;
        let left = if checksums() == unmarked { 2 } else { 0 };
        stage.play(&format!("wait 9s; sealed {left}")).await;
    })
});

// A node that has just been removed has an empty table, but a new server may have its number by now. The reader
// is paused meanwhile, or reaches no other server.
scene!("groups/just-removed", 0..16, |seed, traced| {
    perform(
        "2 servers: a visit 4s; drain 1; wait 3s~3.5s".into(),
        seed,
        traced,
        false,
        async move |stage| {
            let (parcels, pool) = (stage.runner("a").client().parcels.clone(), &stage.pool);
            if parcels.is_absent(1).await != Ok(true) {
                pool[0].fail("hung", "a server that is drained is waited for".into());
            }
            stage.play(["a pause 1.5s", "a cut 0 1h"][seed as usize % 2]).await;
            until_done(pool, async |it: &Operator| it.remove(1, false).await).await;
            if parcels.is_absent(1).await == Ok(true) {
                pool[0].fail("parcel_gone", "a removed node speaks for its server's number".into());
            }
            pool[1].is_removed.set(true);
        },
    )
});

// A reference of a larger pool names a server that this pool has never had. No server's map proves that, since
// each may have missed an addition. So the client says at once that it cannot tell, and never that the parcel is gone.
scene!("groups/unknown-server", 0..4, |seed, traced| {
    World::run_pool(vec![Scenario::calm(seed, 16, 2, 1, 16); 2], traced, async |pool| {
        let client = Client::start_on(pool, Policy::PLAIN);
        pool[0].sleep(ms(1_000)).await;
        let began = pool[0].now();
        if client[0].parcels.is_absent(pool.len()).await.is_ok() {
            pool[0].fail("guessed", "a server of which no map has heard is judged".into());
        } else if pool[0].now() > began + ms(100) {
            pool[0].fail("hung", "a server that never existed is waited for".into());
        }
    })
});

// A client returns a page while its server is paused. The return must not wait for the other servers,
// which are far or silent.
scene!("groups/return-in-a-pause", 0..2, |seed, traced| {
    perform("3 servers: a visit 4s".into(), seed, traced, false, async move |stage| {
        let (runner, world) = (stage.runner("a"), stage.world());
        let troubles = [
            "a far 900ms from 1,2 for 8s; wait 2s",
            "a far 150ms from 1; a cut 1 0s; wait 1.9s; freeze 1 6s; wait 100ms",
        ];
        for pause in (0..8).map(|step| 1_700 + 40 * step) {
            let pages = runner.grab(&[0]).await.expect("the pool is free");
            stage.play(&format!("{}; freeze 0 {pause}ms", troubles[seed as usize % 2])).await;
            runner.client().give_back_anywhere(&pages);
            world.sleep(ms(pause + 1_000)).await;
            if lifecycle::snapshot(world).is_none_or(|it| it.seats.iter().any(|seat| seat.held > 0))
            {
                world.fail("late_return", "a page is not back a second after the outage".into());
            }
            world.sleep(ms(8_000)).await;
        }
    })
});

// The leader dies in a commit as it frees a closed group's parts. The pages that are still sealed must not count as free.
play!(
    "groups/count-of-an-ending-group",
    "1 server, steady: a join 1h; a seal 0*3; & at verb leader 0 [1|2] crash 0s free.commit;
    & a may close; wait 100ms; counted 3; leader killed 0s; back 9s"
);

// A client dies at each verb of a seal or a free. The group's count of pages must come right.
play!("groups/recount-after-a-crash", "1 server, steady: a join 1h; b join 1h; b seal 0*2; a seal 0*3;
    let N [#2]; [& at verb a 0 $N crash 0s free.commit; a may free 1; wait 9s; b free 1; wait 9s; counted 2
    |& at verb a 0 $N crash 0s seal.finish; a may seal 0*4; wait 15s; counted 9]");

// The pages of a part that a repair has discarded count no longer.
play!(
    "groups/recount-after-a-repair",
    "1 server, steady: a join 1h; a seal 0; a seal 0; a exit; wait 1s; damage 0 root; repair 0; counted 1"
);

// A freer stops after it has marked a root. No list shows the parcel that a read has called gone.
scene!("groups/list-beside-a-marked-root", 0..2, |seed, traced| {
    let text = "2 servers, steady: a join 1h; b join 1h; a seal 0,1;
        & at verb a 1 0 pause 2s free.claim; & a may free; wait 500ms; b read 0";
    super::stage::perform(text.into(), seed, traced, false, async |stage| {
        let lister = stage.runner("b");
        let listed = lister.list(&lister.member().expect("it has joined")).await;
        if (lister.read(0).await, listed) != (Ok(false), Ok(0)) {
            stage.world().fail(
                "parcel_risen",
                format!("a list has {listed:?} pages of a parcel that is gone"),
            );
        }
    })
});
