//! A move, a repair or a close overlaps with something else: a long seal, a server that misses the map, or a further loss.

use std::rc::Rc;

use keelring_protocol::client::parcels::Listing;

use super::script::variant;
use super::stage::{Stage, perform};

// A leaf leaves its slot while the seal goes on, and a later leaf of the parcel gets that slot.
play!(
    "moves/slot-reused-in-a-seal",
    "2 servers, 4096 pages, 16 to a batch, steady: a join 1h; let N [#8]; a grab 1,0*2560; drain 0;
    a far 250ms for 20s; a may seal; wait 20s; b may read; a tidy; remove 0; a list"
);

// The host of a moved part never hears of its index, and the server that has heard is removed.
play!("moves/host-misses-the-index", "2 servers, steady: a join 1h; a seal 0; a exit; leader far 20ms; drain 0; moved; leader cut 1 40s; freeze 1 15s;
    wait 3s; remove 0; off 0; wait 15s; b start; b join 1h; b may within 2s list; wait 30s; b list");

// A new leader has surveyed the pairs, and the pool changes while it ends its predecessor's hold.
play!("moves/change-after-a-survey", "5 servers, steady: a join 1h; a pair 0*9,1*9; a:other join 1h; a:other seal 4; let N [#8]; leader far 20ms; drain 4; moved;
    leader killed 0s; wait 500ms~1.5s; risky; rack 0,1 east; blank 0,1 1s; wait 60s; a list");

// A repair has discarded one copy, and the other is lost. The server with the repair's mark then goes too.
play!("moves/mark-of-a-repair-is-lost", "3 servers, steady: a join 1h; a pair 0,1; a exit; wait 1s; damage 1 root; repair 1; risky; wipe 0; wait 15s;
    [wipe 1|down 1 40s; wait 20s]; b start; b join 1h; b list; wait 30s");

// The same before the leader's next check, or with damage that nobody has found. The pair must not pass for mended.
play!("moves/last-copy-is-damaged", "3 servers, steady: a join 1h; a pair [0,1|1,0]; a exit; wait 1s; damage 1 root; [wait 0s|repair 1]; risky;
    wipe 0; wait 3s; [wipe 1|abandon 1]; b start; b join 1h; b list");

// A slow survey meets a pair whose twin has a later format than the map with which the survey began.
play!("moves/twin-of-a-later-format", "6 servers, steady: a:other join 1h; a:other seal 0*30; a join 1h; a pair 1,3; down 3 60s; wait 30s;
    leader far 800ms from 1 for 5s; rack 2 east; wait 500ms; wipe 0; a insists pair 0,1; wait 2s; leader cut 0 9s; wait 6s;
    a insists free 2; wait 1s; b read 2; a list; wait 30s");

// The same at random times. Only one seed in a hundred has the format and the seal within one survey.
scene!("moves/format-in-a-survey", 97..120, |seed, traced| {
    let text = "6 servers, steady: a:other join 1h; a:other seal 0*30; a join 1h; a pair 1,3; down 3 60s; wait 30s~31s;
        leader far 600ms~950ms from 1 for 12s; rack 2 east; wait 0s~300ms; wipe 0; a insists pair 0,1; wait 2s; leader cut 0 9s; wait 6s;
        a insists free 2; wait 1s; b read 2; a list; wait 30s";
    super::stage::run(text, seed, traced)
});

// With these times about one seed in twelve has both.
scene!("moves/format-early-in-a-survey", 0..96, |seed, traced| {
    let text = "6 servers, steady: a:other join 1h; a:other seal 0*30; a join 1h; a pair 1,3; down 3 60s; wait 30s~31s;
        leader far 300ms~600ms from 1 for 12s; rack 2 east; wait 0s~200ms; wipe 0; a insists pair 0,1; wait 2s; leader cut 0 9s; wait 6s;
        a insists free 2; wait 1s; b read 2; a list; wait 30s";
    super::stage::run(text, seed, traced)
});

// A lost server's number goes to a server in the rack of the last copy.
play!("moves/lost-number-in-another-rack", "3 servers, steady: rack 0,2 west; rack 1 east; wait 1s; a join 1h; a pair 0,1; risky; abandon 1; add 1 to west;
    [wipe 0|down 0 40s; wait 20s; a cannot list; wait 25s]; a list");

// The pool is made anew, without its wardens' disks. A member of the old pool's job closes that while a new job runs.
play!("groups/close-from-an-earlier-pool", "steady, [1 server: let S 0|2 servers: let S 0,1]; 9 times a:other visit 1s; a join 1h; wardens restored 5s;
    blank $S 100ms; wipe $S; wait 25s; b start; b join 1h; [wait 0s|b seal 0]; a may close; c start; c join 1h; b seal 0; c list");

// A group's only servers are lost, before or after the wardens' disks go back. Its job joins again, and must be told.
// From seed 36 on, those disks are older than the group.
scene!("groups/old-disks-and-no-share", 0..72, |seed, traced| {
    let text = "3 servers, steady: [a join 1h; wardens saved; a $P; $L|a join 1h; a $P; wardens saved; $L|a join 1h; a $P; $L; wardens saved];
        b:other join 1h; b:other close; [wait 0s|a exit]; wait 4s; $D; wardens restored 1s; wait 3s; $E; wait 8s; c start";
    let text = variant(text, seed);
    let text = if seed < 36 { text } else { text.replace("wardens saved", "") };
    let (seal, lost) = [("seal 0", "0"), ("pair 0,1", "0,1")][seed as usize / 6 % 2];
    let [early, down, late] = match seed / 12 % 3 {
        0 => ["wipe $S", "", ""],
        1 => ["abandon $S", "", "wardens restarted 1s"],
        _ => ["", "down $S 4s", "wipe $S"],
    };
    let words = [("$P", seal), ("$L", early), ("$D", down), ("$E", late), ("$S", lost)];
    let text = words.into_iter().fold(text, |text, (word, steps)| text.replace(word, steps));
    perform(text + "; risky", seed, traced, false, async |stage| rejoin(stage).await)
});

// A group whose close was cut short comes back beside its successor. That one's close must not hide it.
scene!("groups/join-beside-a-outdated", 0..2, |seed, traced| {
    let text = "3 servers, steady: a join 1h; a seal 1; down 1 20s; half-closed; a exit; b join 1h; b seal 0; wait 4s;
        wardens restored 1s; wait 20s; b close; c start";
    perform(text.into(), seed, traced, false, async |stage| rejoin(stage).await)
});

// A forgotten group's job comes back before its blank server is formatted.
scene!("groups/join-before-the-format", 0..2, |seed, traced| {
    let text = "3 servers, steady: wait 2s; wardens saved; a join 1h; a seal 1; a exit; wait 4s; blank 1 100ms;
        wardens restored 1s; wait 3s; c start; c may within 3s join 1h; wait 30s; risky";
    perform(text.into(), seed, traced, false, async |stage| rejoin(stage).await)
});

// A join reaches wardens that have forgotten the group, while its only server is silent. It may be a late duplicate
// of the first join. The group must say that it was forgotten, and must keep its parcel.
scene!("groups/join-before-the-survey", 0..100, |seed, traced| {
    let text =
        "2 servers: wardens saved; a join 1h; a seal 0; down 0 6s; wardens restored 0s; lapsing;
        [wait 0s|wait 0s|wait 0s|b join 1h]; wait 12s; c start";
    perform(variant(text, seed), seed, traced, false, async |stage| {
        rejoin(stage).await;
        let listing = list(stage, "a").await;
        if listing.loss.is_none() || listing.parcels.len() != 1 {
            stage.world().fail("parcel_gone", format!("the first member gets {listing:?}"));
        }
        stage.play("sealed 1; ends; sealed 0").await;
    })
});

// A leader sleeps as it opens a group's first share, while the others start on old disks. From seed 4 on
// it wakes, and its client must seal no parcel of which they know nothing.
scene!("groups/leader-outlives-a-cold-start", 0..28, |seed, traced| {
    perform(
        "2 servers: a join 1h; b:other join 1h; c start".into(),
        seed,
        traced,
        false,
        async move |stage| {
            let (world, disks) = (stage.world(), stage.world().council.state.borrow().clone());
            let verb = (seed / 4).saturating_sub(1);
            stage.play(&format!("b:other close; wait 4s; a grab 0; lapsing; & at verb leader 0 {verb} pause 900ms share; & a may seal; wait 100ms")).await;
            let sleepers = if seed < 4 { Vec::new() } else { world.council.leaders.take() };
            stage.play("wardens restored 0s").await;
            world.council.state.replace(disks);
            world.council.leaders.borrow_mut().extend(sleepers);
            stage.play("await; wait 1s").await;
            if stage.runner("a").newest().is_some() {
                rejoin(stage).await;
            }
        },
    )
});

/// A list that no oracle judges.
async fn list(stage: &Rc<Stage>, client: &str) -> Listing {
    let runner = stage.runner(client);
    let member = runner.member().expect("it has joined");
    runner.client().list_group(&member).await.expect("every server answers")
}

/// The job has sealed a parcel, so `c` must find that or be warned.
async fn rejoin(stage: &Rc<Stage>) {
    stage.play("c join 1h").await;
    let listing = list(stage, "c").await;
    if listing.loss.is_none() && listing.parcels.is_empty() {
        stage.world().fail("parcel_gone", "a job gets an empty group, and no warning".into());
    }
}
