//! Hundreds of groups at once, on far and narrow links.

use std::cell::Cell;
use std::rc::Rc;

use futures_util::future::join_all;

use super::stage::{Stage, perform};
use crate::base::executor::{ms, us};

// More groups come and go than a table has places, also while a server is down. No job is kept out.
play!("groups/turnover", "3 servers, steady: let S [0|2]; [wait 0s|down 1 1h];
    24 times a:job% join 4s then a:job% seal $S then a:job% list then [a:job% close|a:job% leave then wait 2s]");

play!("groups/turnover-in-outages", "3 servers:
    12 times a:job% join 4s then a:job% seal 2 then down 2 4s then a:job% cannot close then wait 4s");

// An idle member of many groups moves far away, or its link narrows.
play!("groups/far-member-of-many", "1 server, steady: [let N 16000 R 500ms K 100000|let N 700 R 0s K 125|let N 250 R 300ms K 125|let N 170 R 500ms K 125];
    a each $N 1 join 4s; a far $R; a kbits 2000; wait 2s; a kbits 500; wait 2s; a kbits 250; wait 4s; a kbits $K; wait 40s; living $N; a unevicted");

play!("groups/far-member-of-many-in-outages", "1 server, steady: a each 4000 1 join 4s; a far 500ms;
    3 times wait 15s~16s then [freeze|down] 0 350ms; wait 20s; living 4000; a each 4000 1 leave; wait 9s; living 0");

// It runs for less than a round trip between its pauses, or for little more.
play!("groups/member-of-many-in-a-train", "1 server, 512 slots, no-keep-alive:
    [let N 200 R 50ms P 1750ms W 1820ms|let N 1000 R 200ms P 1150ms W 1450ms|let N 1000 R 20ms P 1850ms W 2350ms];
    a each $N 1 join 4s; a each $N 50 seal 0; a far $R; [wait 0s|a kbits 1000]; wait 10s~10.45s;
    20 times a pause $P then wait $W; wait 4s; living $N; a each $N 50 list");

play!(
    "groups/member-of-many-in-short-runs",
    "1 server, 512 slots, [tcp|rdma]: a each 600 1 join 4s; a each 600 50 seal 0;
    [let R 20ms W 2001ms~2019ms|let R 100ms W 2001ms~2099ms]; a far $R; wait 5s~6.5s;
    20 times a pause 2s then wait $W; wait 5s; living 600; a unevicted; a each 600 50 list"
);

// A distant member joins hundreds of groups while a server is down, and their first member leaves.
play!(
    "groups/inherited-groups",
    "3 servers, 512 slots: b far 200ms; a each 800 1 join 4s; down 2 6s; b each 800 1 join 4s;
    a each 800 50 seal 2; a each 800 1 leave; wait 20s; living 800; b each 800 50 list"
);

// Its own calls do not cost a member on a narrow link the group that it has.
play!(
    "groups/joins-on-a-narrow-link",
    "2 servers: a join 4s; a seal 0; down 1 1h; a kbits 10000; a each 600 1 join 1h; wait 8s; a list"
);

// The wardens have a narrow link, and many groups expire together, or one does among many.
play!("groups/narrow-wardens", "1 server, 64 seats, 16384 slots, steady: [let N 2000 K 1000 T 9s|let N 300 K 125 T 400s];
    a each $N 1 join 4s; a each $N 200 seal 0; wardens kbits 8000; wait 3s; wardens kbits 2000; wait 3s; wardens kbits $K; wait 12s;
    a crash; wait $T; living 0; sealed 0");

play!(
    "groups/expiry-among-idle-groups",
    "1 server, 64 seats, 16384 slots, steady: a each 3000 1 visit 1h; a join 4s; a seal 0;
    wardens kbits 1000; wait 20s; a exit; expires after 5s"
);

// A job with thousands of small parcels dies, and the wardens are 8 ms away.
play!(
    "groups/many-parcels-from-afar",
    "1 server, 12288 pages, 256 to a batch, 64 seats, 16384 slots, steady:
    a join 4s; 8000 times a seal 0; wardens far 8ms; wait 1s; a crash; expires"
);

// The close of that job takes seconds, and holds up no small job's. A leader may die while it frees those parcels.
play!(
    "groups/small-close-beside-a-large-one",
    "1 server, 12288 pages, 256 to a batch, 64 seats, 16384 slots, steady: a join 1h; 8000 times a seal 0;
    b:small join 1h; b:small seal 0; wardens far 20ms; wait 1s; & a close; wait 500ms; b:small within 1.5s close;
    [wait 0s|leader killed 1s]; await; sealed 0"
);

// A round of marks asks only some of many servers. Any half will do, and no less.
play!(
    "groups/any-half-of-many",
    "20 servers, 8 pages, steady: a join 1h; wait 1s~1.5s;
    [let H 0,1,2,3,4,5,6,7,8,9 M 12|let H 10,11,12,13,14,15,16,17,18,19 M 0]; leader cut $H 20s;
    3 times a:job% within 100ms join 1h; leader cut $M 10s; a:other cannot within 3s join 1h; wait 20s; a:other join 1h"
);

// Members close large groups from far away, and die or turn slow as they do.
play!("groups/close-from-afar", "1 server, 4096 pages, 16 to a batch, 64 seats, 256 slots, steady: let R [100ms|210ms|350ms];
    4 times a:job% join 1h; 12 times a:job0 seal 0*80 then a:job1 seal 0*80 then a:job2 seal 0*80 then a:job3 seal 0*80;
    b:job1 join 1h; c:job2 join 1h; d:job3 join 1h; a far $R; b far $R; c far $R; d far $R; wait 4s;
    & a:job0 close; & b:job1 close; & c:job2 close; & d:job3 close; [wait 0s|wait $R; a crash; b crash]; back 5.7s");

// Servers that are numbered 32 or more have parcels like any other.
play!(
    "groups/wide-pool",
    "34 servers, 8 pages, steady: a join 4s; a seal 33; a seal 1,32; a list; [wait 0s|wipe 33]; a list; a free; a crash; expires"
);

scene!("groups/crowd", 0..6, |seed, traced| {
    let setting = "2 servers, 2048 pages, 4 to a batch, 256 seats, 4096 slots:";
    perform(setting.into(), seed, traced, false, crowd)
});

/// Hundreds of groups, whose members are from microseconds to 200 ms away. Some keep running beside
/// many idle groups, some start and close jobs all the time, and then most die at once.
async fn crowd(stage: &Rc<Stage>) {
    let (world, jobs_run) = (stage.world(), Cell::new(0));
    let round_trips = [ms(0), us(500), ms(5), ms(20), ms(80), ms(200)].into_iter().cycle();
    let cast = Vec::from_iter(('A'..='Z').chain('a'..='v').zip(round_trips));
    let all = async |steps: &str| {
        join_all(cast.iter().map(async |(letter, round_trip)| {
            let steps = steps.replace("$R", &format!("{}s", round_trip.as_secs_f64()));
            stage.play(&steps.replace("$X", &letter.to_string())).await
        }))
        .await
    };
    // To get a page of one server, a player may first grab all of the other's. Only that may take long.
    all("$X start; $X far $R; wait 2.4s; 4 times $X:#$X% join 4s then $X:#$X% within 1h grab 1 then $X:#$X% seal")
        .await;
    stage.play("A each 400 1 visit 20s").await;
    let until = world.now() + ms(16_000);
    let churn = cast.iter().map(async |&(letter, round_trip)| {
        let (it, patience) = (format!("{letter}:#{letter}"), (ms(100) + 30 * round_trip).as_millis());
        while world.now() < until {
            let steps = format!("{it} within {patience}ms join 4s; {it} within 1h grab 0; {it} seal; {it} list; {it} close; wait 0s~1.2s");
            stage.play(&steps).await;
            jobs_run.update(|count| count + 1);
        }
    });
    join_all(churn).await;
    assert!(jobs_run.get() > 500, "only {} jobs ran", jobs_run.get());
    all("4 times $X:#$X% list").await;
    stage.play("w start").await;
    all("$X crash").await;
    stage.play("back 9s; living 0").await;
}

// A team's limit counts the parcels of clients that have left, and holds against one client's many groups.
play!("groups/team-of-the-departed", "1 server, checked, steady:
    team 8; wait 1s; a join 1h; a seal 0*6; a exit; wait 3s; b start; b join 1h; b may within 3s seal 0*6; at-most 8");

play!(
    "groups/team-of-one",
    "1 server, 96 slots, checked, steady:
    team 8; wait 1s; 20 times a:job% join 1h then a:job% may within 3s seal 0*2; at-most 16"
);

// Many groups expire beside a client on a narrow link. The clients may have every seat.
// That must cost it neither its lease nor its own group.
play!("groups/narrow-bystander", "1 server, [64|2] seats, 128 pages, 16384 slots, steady: [let N 2000 K 1000 T 200s|let N 300 K 125 T 600s];
    b join 4s; b seal 0; a each $N 1 join 4s; a each $N 30 seal 0; b kbits 8000; wait 3s; b kbits 2000; wait 3s; b kbits $K; wait 12s;
    a each $N 1 leave; wait $T; living 1; b tidy; b unevicted");

// A short deadline takes no seal past its team's limit.
play!(
    "groups/team-in-a-hurry",
    "1 server, 96 slots, checked, steady: team 8; wait 1s; a join 1h; a seal 0; 20 times a may within 100ms seal 0*2; at-most 8"
);

// The same without a leader, when no grant holds it back.
play!(
    "groups/team-in-a-hurry-without-a-leader",
    "1 server, 96 slots, checked, steady: team 8; wait 1s; a join 1h; a seal 0; leader killed 20s; wait 1s;
    [a may within 1s grab 0|wait 0s]; 20 times a may within 100ms seal 0*2; at-most 8"
);

// All clients of a team run away at once. Together they get its room, and not each of them.
scene!("groups/runaway-clients", 0..4, |seed, traced| {
    let all =
        |step: &str| String::from_iter(('a'..='h').map(|it| step.replace('X', &it.to_string())));
    let (joins, seals) = (all("X join 1h; "), all("& 16 times X may within 1s seal 0*4; "));
    let text = format!(
        "1 server, 1024 pages, 512 slots, checked, steady: team 64; {joins} wait 2s~3s; {seals} await; at-most 76"
    );
    perform(text, seed, traced, false, async |_| {})
});

// One client takes nearly all its team's room at once, with a leader or without one.
play!(
    "groups/one-takes-the-room",
    "1 server, 1024 pages, 512 slots, checked, steady: team 64; a join 1h; a seal 0; wait 3s;
    [wait 0s|leader killed 20s|leader pause 20s]; wait 1s; a within 1s grab 0*60; a seal"
);

// A team has freed what it had when its last leader went.
play!(
    "groups/team-without-a-leader",
    "1 server, checked, steady: a join 1h; a seal 0*8; team 8; wait 3s; leader killed 60s; a free; a within 20s seal 0"
);

// A client has pages on a silent server. They count while it runs, and no longer.
play!(
    "groups/team-beside-a-silent-server",
    "2 servers, steady: a join 1h; a grab 0*8; team 8; wait 5s; down 0 30s;
    [wait 0s|wait 10s; used 8]; a exit; wait 9s; used 0"
);

// Time alone gives a team no more room to seal, when no leader counts.
play!(
    "groups/runaway-team-without-a-leader",
    "1 server, 96 slots, checked, steady: team 8; wait 1s; a join 1h; a seal 0; wait 3s; leader killed 90s;
    20 times a may within 3s seal 0*2; at-most 16"
);

// One client stops at the limit, and not a page beyond it.
play!(
    "groups/team-of-one-writer",
    "1 server, 256 pages, 512 slots, checked, steady: team 32; wait 1s; a join 1h; a seal 0; wait 3s;
    [leader killed 90s|leader pause 90s|wardens far 500ms]; 40 times a may within 3s seal 0*2; at-most 32"
);

// Teammates see each other's seals, so they do not each take the room.
play!(
    "groups/team-of-writers",
    "1 server, 256 pages, 512 slots, checked, steady: team 32; wait 1s; a join 1h; b join 1h; c join 1h; a seal 0; b seal 0; c seal 0;
    wait 3s; leader killed 90s; 16 times a may within 1s seal 0*2 then b may within 1s seal 0*2 then c may within 1s seal 0*2; at-most 44"
);

// A teammate holds most of the limit, so the writer's own tally is far below it.
play!(
    "groups/team-writer-beside-a-holder",
    "1 server, 256 pages, 512 slots, checked, steady: a join 1h; a seal 0; b join 1h; b grab 0*40; team 48; wait 3s; leader killed 90s;
    20 times a may within 3s seal 0*2; at-most 16"
);

// A teammate frees what a client has sealed.
play!(
    "groups/team-writer-and-reader",
    "1 server, 256 pages, 512 slots, checked, steady: team 32; wait 1s; a join 1h; b join 1h; a seal 0; wait 3s; [wait 0s|leader killed 90s];
    6 times a within 10s seal 0*20 then b free"
);

// A seal times out while its commit is on its way. Another client's lists are true, whether or not they have that parcel yet.
play!(
    "groups/list-beside-anothers-doubt",
    "1 server, steady: a join 1h; b join 1h; a seal 0; & at verb a 0 0 cut_requests 1s seal.commit;
    a may within 200ms seal 0; b list; wait 5s; b list"
);
