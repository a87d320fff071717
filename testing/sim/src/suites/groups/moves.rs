//! Promise 7: a drain loses no parcel, a pair survives a server or a rack, and what was freed stays so.

use futures_util::FutureExt;
use keelring_protocol::lease::Seat;

use super::stage::perform;
use crate::base::rng::Rng;
use crate::{Outcome, fabric};

// Roots, leaves and pairs leave a server, and then their hosts and their index's too.
play!("moves/drain", "4 servers, checked, [tcp|rdma]: a join 1h; a seal 0; a seal 0,1; a seal 1,0,2; a pair 0,1; a pair 1,2,0,3; [wait 0s|a exit];
    [drain 0; remove 0|drain 0,1; remove 0,1|replace 0,1,2,3,0]; b start; b join 1h; b list; whole 0s; wait 12s; b tidy;
    5 times b free then b list; wait 12s; sealed 0");

play!(
    "moves/prompt-removal",
    "2 servers, steady: a join 1h; a seal 0*9,1; wait 0s~1s; drain 0; wait 3s; remove 0 from 1ms; a tidy"
);

// A client that had pages there seals them long after the drain began.
play!(
    "moves/late-seal-in-a-drain",
    "3 servers: a join 1h; a seal 0; a [grab 0,1|grab 1,0|grab-pair 0,1|grab-pair 1,0]; drain 0; wait 5s; a seal; remove 0; a list"
);

// The other server has no room until a parcel is freed there.
play!(
    "moves/drain-without-room",
    "2 servers, steady: a join 1h; a seal 0*20; a seal 1*50; drain 0; wait 20s; a tidy; a free; wait 5s; remove 0 from 1ms; a tidy"
);

// A pair has nowhere to go while the pool has one other rack. It must not end up twice in that.
play!(
    "moves/drain-of-a-whole-rack",
    "3 servers: rack 1,2 east; wait 1s; a join 1h; a pair 0,1; drain 0; wait 20s; whole 0s; add 0; a tidy"
);

play!(
    "moves/both-twins-drain",
    "5 servers: rack 2,3 east; wait 1s; a join 1h; a seal 4*20; 3 times a pair 0,1; leader cut 0,1 3s; drain 0,1; remove 0,1; whole 0s; a list"
);

// One server after another is lost, each after the last one's repair.
play!("moves/lost-servers", "5 servers: a join 1h; a pair 0,1; a pair 1,0; a pair 0,2,1,3; [wait 0s|a exit]; b start; b join 1h;
    3 times [wipe %|abandon %|blank % 1s|blank % 40s] then b read 0 then b read 2 then b list then whole 60s then wait 40s; b tidy");

// The wardens' copies are lost in their turn, and so are their indexes.
play!(
    "moves/lost-moved-parts",
    "4 servers: a join 1h; a pair 0,1; drain 0,1; wait 20s; add 0,1; a exit; 4 times wipe % then whole 60s then wait 20s; b start; b join 1h; b tidy"
);

// Two servers stay away. Lists skip the first, whose copies have been replaced.
play!("moves/silent-servers", "5 servers, steady: a join 1h; a pair 0,1; a pair 1,2; a pair 0,2,1,3;
    2 times [down|freeze] % 1h then a list then whole 15s then wait 10s; a list; 3 times a may within 3s free %; a list; abandon 0,1; 3 times a insists free %; a list");

play!("moves/lost-rack", "6 servers: [let E 0,1 W 2,3 N 4,5 F 3,0|let E 0,1 W 2,3,4 N 5 F 4,0]; rack $E east; rack $W west; rack $N north; wait 1s; a join 1h; a:other join 1h; a:other seal 5*20;
    a pair 0,2; a pair $F; a pair 0,1,2,3; [down 0,1 200s|blank 0,1 200s|blank 0,1 1s]; a list; whole 60s; wait 40s; blank 2,3 1s; a list; wait 200s; whole 0s");

// The two copies turn out to lie in one rack.
play!(
    "moves/late-rack",
    "5 servers: a join 1h; a pair 0,1; a pair 1,0; rack 0,1 east; whole 60s; wait 20s; blank 0,1 1s; a list; wait 30s"
);

// Both copies are lost before any repair. Lists must say so, and must not pass over two silent servers.
play!("moves/double-loss", "5 servers, steady: a join 1h; a pair 0,1; a pair 2,3; risky; down 0,1 40s; [wait 0s|rack 0,1 east]; wait 30s; a cannot list; a cannot read 0;
    [abandon 0,1|abandon 0; wait 5s; abandon 1]; a list");

play!(
    "moves/loss-without-room",
    "3 servers, steady: a join 1h; a pair 0*9,1*9; a:other join 1h; a:other seal 2*56; risky; abandon 0; wait 20s; wipe 1; a list"
);

// Both servers of a pair are away for long, and either may never come back.
play!(
    "moves/double-outage",
    "5 servers: a join 1h; a pair 0,1; a pair 0,2; down 0,1 40s; wait 30s; [wait 0s|abandon 0|abandon 1]; wait 15s; a list; whole 60s; wait 20s; a tidy"
);

// A server that was covered comes back, and gets new pairs.
play!(
    "moves/covered-no-more",
    "5 servers, steady: a join 1h; a pair 0,2; down 0 20s; wait 25s; a pair 0,1; down 0,1 10s; a cannot list"
);

// Clients seal on a server that only the leader cannot reach, and that it has covered.
play!("moves/pair-on-a-covered-server", "5 servers, steady: a join 1h; a pair 0,2; [let C 100s|let C 42s]; leader cut 0 $C; wait 40s; a pair [0,1|1,0|2,0,3,1];
    [down 0,1 10s; a may list|risky; down 1 20s; wait 1s; wipe 0; abandon 1; a list]; wait 60s");

// The last copy of a part is on a draining server. The loss of its next server must not pass for the first loss again.
play!(
    "moves/last-copy-drains",
    "steady, [2 servers: let H 0|3 servers: let H 0,2; rack 0,2 east; wait 1s]; a join 1h; a pair 0,1; risky; drain 1; wipe 0; wait 10s; wipe $H; a list"
);

// A server comes back with the copies that were replaced, of which some have been freed.
play!("moves/returning-server", "3 servers: a join 1h; a pair 0,1; a pair [0,1|1,0|0,2,1,0]; [down|freeze] 0 40s; whole 30s; a insists within 60s free; [wait 0s|leader killed 50s];
    200 times a may read 1 then b start now then b may read 1 then b exit then wait 200ms; wait 30s; a tidy");

// The leader alone is cut off from a server, on which clients go on sealing and freeing.
play!(
    "moves/leader-cut-off",
    "3 servers, steady: a join 1h; a pair 0,1; leader cut 0 40s; 30 times a pair 0,1 then wait 0s~2s then a free then b read %; wait 30s; a tidy"
);

play!("moves/reads-without-wardens", "4 servers, steady: a join 1h; a seal 0,1; a pair 0,1; a pair 1,2;
    [drain 0; remove 0; leader killed 1h|& at verb leader 0 0 crash 0s free.claim then leader killed 1h; drain 0; wait 3s|leader killed 1h];
    b start; 3 times b read %; down [1|2|3] 1h; c start; c read 1; c read 2");

// The leader dies or sleeps between any two verbs, and its successor takes over. Only the keep-alive
// keeps a sleeper's FAA from raising the group's count after that was set right.
play!("moves/leader-fails-in-a-drain", "3 servers, steady, [tcp: let D counted|no-keep-alive: let D sealed]; a join 1h; a seal 2*30; a seal 0*2; a seal 0,1;
    & at verb leader [0|1] [#30] [crash 0s|pause 3s|pause 20s] move seal free take settings then leader deposed 1s; drain 0; wait 1s~4s; await;
    b read 1; a free 2; b read 2; remove 0; wait 30s; a tidy; $D 32");

// The leader sleeps while it copies, and seals its copies only after its successor has swept that server.
play!("moves/copier-outsleeps-a-sweep", "3 servers, steady: a join 1h; a seal 2*30; a seal 0*2; a seal 0,1;
    & at verb leader 1 [#8] pause [2s|3s|3500ms] move then leader deposed [0s|1s]; drain 0; wait 1s~4s; await; b read 1; remove 0; wait 30s; a tidy");

play!("moves/leader-fails-in-a-repair", "3 servers, steady: a join 1h; a pair 0,0,1,1; a pair 1,0; down 0 60s; wait 11s;
    & at verb leader [1|2] [#30] [crash 0s|pause 3s|pause 20s] move seal settings then leader deposed 1s; wait 3s~6s; await;
    b read 0; a insists within 60s free 1; b read 1; whole 40s; wait 60s; a tidy; counted 4");

// The same at each of its commits. It is deposed, and goes on once its successor has moved the parts.
play!("moves/leader-is-overtaken", "3 servers, steady: a join 1h; a seal 0,1; a pair 0,1; a seal 0; leader cut 0 1s; drain 0;
    & at point [#40] [300ms|6s] then leader deposed 0s then wait 6s; wait 3s; b read 0; a free; b read 2; await; remove 0; wait 20s; a tidy");

// A deposed leader finds its successor's moved part before any index has that, and sleeps before it frees anything.
play!("moves/deposed-sweeper", "3 servers, steady: let N [#4]; a join 1h; a pair 1,2; a seal 2*30; a seal 0; leader cut 0 1h; wait 2s; drain 0;
    & at verb leader 1 0 pause 2.4s free.claim; leader deposed 0s; wait 1ms; at verb leader 1 0 pause 2.4s settings.commit; down 2 600ms; wait 8s; await; a tidy");

// The same, when the first leader has already tried the drain. The successor sleeps at one of several verbs.
play!("moves/deposed-sweeper-in-a-drain", "3 servers, steady: a join 1h; a pair 1,2; a seal 2*30; a seal 0; leader cut 0 1h; wait 2s; drain 0; wait 800ms~1300ms;
    & at verb leader 1 0 pause 2.4s free.claim; leader deposed 0s; wait 1ms;
    & at verb leader 1 [0|1|2] pause 2.4s [settings.commit|seal.finish] then down 2 [600ms|1200ms]; wait 12s; await; a tidy");

// A moved part's server is lost while no other has room. The place where that part was first sealed proves nothing.
play!("moves/lost-moved-part-without-room", "3 servers: a join 1h; a pair 0*9,1*9; drain 0; wait 20s; add 0; a:other join 1h; a:other seal 0*56;
    abandon 2; wait 10s; a:other free; whole 60s");

// The wardens lose their disks during a move, or after it.
play!("moves/old-disks", "4 servers, steady: a join 1h; a seal 0,1; a pair 0,1; [wait 0s|wardens saved]; leader far 10ms; drain 0; [moving|moving; wait 0s~1s|remove 0];
    wardens [restored|restarted] 1s; wait 20s; a tidy; replace 1; a tidy");

// A host or a source is lost in mid-move.
play!("moves/loss-in-a-move", "4 servers, steady: a join 1h; a pair 0,1; a pair 1,1,0,0; leader far 10ms; drain 0; wait 0s~2s; let N [#8];
    [blank|down] [0|1|2|3] 3s; wait 30s; whole 0s; a tidy");

// A free, a read or a close comes at any moment of a slow move.
play!("moves/free-in-a-move", "3 servers, steady: a join 1h; [a seal 0|a seal 0,1|a seal 1,0|a pair 0,1|a pair 1,0|a pair 1,0,2,1]; let N [#20]; leader far 20ms; a far [0s|30ms]; b far 100ms;
    drain 0; wait 0s~2.5s; & 20 times b read then wait 20ms; a free; c read; b read; await; remove 0; wait 6s; sealed 0");

play!(
    "moves/close-in-a-move",
    "3 servers, steady: a join 1h; a seal 0,1; a pair 0,1; let N [#30]; leader far 20ms; drain 0; wait 0s~2.5s; a close; back 9s; living 0"
);

// The freer has the new index, and the reader does not.
play!(
    "moves/stale-reader",
    "2 servers, steady: a join 1h; a seal 0; let N [#20]; leader far 100ms; drain 0; moved; wait 300ms~1s; a free; b read; c read"
);

// The leader sleeps between a READ and its WRITE, and its pages go to other parcels meanwhile.
play!("moves/leader-sleeps-in-a-copy", "2 servers, no-keep-alive, steady: a join 1h; a seal 0*6; a seal 1; let N [#10]; leader far 100ms from 0; & drain 0;
    at verb leader 1 0 pause 0s move; wait 10ms~50ms; leader pause 20s; wait 8s; 20 times a seal 1*3; a seal 1*2; wait 15s; 23 times a read %");

// A sealer or a freer dies, or sleeps through a whole move.
play!("moves/freer-stops", "3 servers, steady: a join 1h; b join 1h; [a seal 0,1|a seal 1,0|a pair 0,1|a pair 1,0,2,1];
    & at verb a [0|1] [#8] [crash 0s|pause 2.5s] free take then drain 0; a may free; await; drain 0; wait 3s; b may read; wait 12s; b tidy");

play!("moves/sealer-stops", "3 servers, steady: a join 1h; b join 1h; a [grab 1,0|grab-pair 0,1|grab-pair 1,0|grab-pair 1,0,2,1];
    & at verb a 1 [#12] [crash 0s|pause 2.5s] seal then [drain|wipe] 0; a may seal; await; wait 20s; whole 0s; b may free; wait 6s; b list");

// A team has as many pages after a repair or a drain as before.
play!("moves/team", "4 servers, checked, steady: a join 1h; a pair 0*4,1*4; a exit; team 13; wait 3s; used 8; down 0 40s; wait 25s; used 8; wait 25s; used 8;
    drain 1; remove 1; wait 3s; used 8; counted 8");

// The parcels of format 7 leave their servers under their old references, while the leader fails. Server 2 drains already.
play!("moves/drain-after-an-upgrade", "upgraded, steady: & at verb leader 3 [0|3|9|20] [crash 0s|pause 3s] move seal settings then [leader deposed 1s|wardens restarted 1s];
    drain 0,1; & 15 times b:kept read % then wait 0s~300ms; wait 0s~2s; a:kept free 9; a:kept list; await; remove 0,1,2; off 0,1,2;
    c start; 15 times c:kept read %; a:kept free 8; a:kept list");

scene!("moves/storm", 0..200, storm);

/// `S` stands for a server. Each of these is followed by the time that a repair may take.
const LOSSES: [&str; 9] = [
    "down S 0s~30s",
    "freeze S 0s~30s",
    "blank S 0s~20s",
    "& wipe S",
    "& abandon S then wait 0s~9s then add S",
    "& replace S",
    "& replace S then replace S",
    "& drain S then wait 0s~3s then add S",
    "leader cut S 10s~30s",
];

/// `X` stands for a client, `R` for any server and `N` for a number.
const FAULTS: [&str; 12] = [
    "X pause 0s~3s",
    "X cut R 0s~3s",
    "X far 1ms~60ms for 0s~5s",
    "& at verb X R N crash 0s; wait 1s; X crash; X start; X may join 1h",
    "down R 0s~2s",
    "leader far 1ms~40ms for 0s~9s",
    "leader killed 0s~3s",
    "leader deposed 0s~3s",
    "& at verb leader R N crash 0s move seal free settings then leader deposed 1s",
    "& at verb leader R N pause 1s~9s move seal free settings then leader deposed 1s",
    "& at point N 3s then leader deposed 0s then wait 3s",
    "wardens restarted 0s~3s",
];

/// Three clients seal, read, free and list, while servers are drained or lost one at a time, and leaders fail.
fn storm(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let (servers, has_singles) = (rng.within(3..=5), rng.percent(40));
    let faults = Vec::from_iter((0..rng.within(1..=4)).map(|_| rng.pick(&FAULTS)));
    let mut text = format!(
        "{servers} servers, 256 pages, 32 seats, 256 slots: a start now; b start now; c start; a join 1h; b join 1h; c join 1h"
    );
    let mut seals = 1;
    for _ in 0..rng.within(1..=4) {
        let (victim, strikes_at) = (rng.within(0..=servers - 1), rng.below(12));
        for number in 0..30 {
            let step = match rng.below(12) {
                _ if number == strikes_at => rng.pick(&LOSSES).into(),
                0 => rng.pick(&faults).into(),
                1..4 => format!("wait 0s~{}", rng.pick(&["10ms", "500ms", "6s"])),
                4..7 => {
                    seals += 1;
                    let first =
                        Vec::from_iter((0..rng.within(1..=3)).map(|_| rng.within(0..=servers - 1)));
                    let second =
                        first.iter().map(|at| (at + rng.within(1..=servers - 1)) % servers);
                    let all = Vec::from_iter(
                        first.iter().copied().chain(second).map(|at| at.to_string()),
                    );
                    let verb = if has_singles && rng.percent(50) { "seal" } else { "pair" };
                    format!("X may within 2s {verb} {}", all.join(","))
                }
                7 => "& X may within 5s list".into(),
                _ => format!(
                    "{} X may within 5s {} {}",
                    rng.pick(&["", "&"]),
                    rng.pick(&["read", "read", "free"]),
                    rng.below(seals)
                ),
            };
            let client = rng.pick(&['a', 'b', 'c']);
            let fill = |letter| match letter {
                'X' => client.to_string(),
                'S' => victim.to_string(),
                'R' => rng.within(0..=servers - 1).to_string(),
                'N' => rng.below(20).to_string(),
                _ => letter.to_string(),
            };
            text += &format!("; {}", String::from_iter(step.chars().map(fill)));
        }
        text += "; await; wait 60s; whole 0s; a join 1h; a list";
    }
    // The remains of a single that has lost a server stay until it is freed.
    perform(text + if has_singles { "" } else { "; a tidy" }, seed, traced, false, async |_| {})
}

// The host with the most free pages has a full table, and others have room.
play!(
    "moves/host-with-a-full-table",
    "4 servers, 256 pages, steady: a join 1h; 24 times a seal 2; a seal 1*60; a seal 3*60;
    [a pair 0,1; down 0 90s; whole 60s|a seal 0; drain 0; wait 20s; remove 0 from 1ms]; a list"
);

// Four hosts take longer to refuse than a round may copy. This distant leader needs a minute for each round.
play!(
    "moves/hosts-that-are-slow-to-refuse",
    "6 servers, 256 pages, steady: a join 1h; 24 times a seal 1 then a seal 2 then a seal 3 then a seal 4; a seal 5*60;
    4 times a:other% join 1h then a:other% seal 0; leader far 200ms for 400s; drain 0; wait 400s; remove 0 from 1ms"
);

// The host with the most free pages has no seat for a copier. Clients have all of theirs, and another warden has the wardens'.
scene!("moves/host-without-a-seat", 0..2, |seed, traced| {
    let text = "3 servers, 256 pages, 4 seats, steady: a join 1h; a seal 0; a seal 1*60; b cut 0,1 1h; c cut 0,1 1h; d cut 0,1 1h;
        b alone 1h; c alone 1h; d alone 1h";
    let text = if seed % 2 == 1 { text.replacen(':', ", unheard:", 1) } else { text.into() };
    perform(text, seed, traced, false, async |stage| {
        let (host, process) = (&stage.pool[2], stage.pool[2].new_operator());
        let conn = fabric::server(host, &process).open().await.expect("it answers");
        let mut seat =
            Seat::join_as_warden(&conn, "warden", process.id()).await.expect("it is free");
        let steps = stage.play("wait 50s; drain 0; wait 40s; remove 0 from 1ms");
        seat.keep_during(&conn, steps.map(Ok)).await.expect("nobody takes the seat");
        seat.release(&conn).await.expect("it answers");
    })
});

// One rack of two drains, so its pair stays there, under a name that needs an index. The other rack falls silent.
play!(
    "moves/pairs-in-a-drained-rack",
    "4 servers, steady: rack 0,2 east; rack 1,3 west; wait 1s; a join 1h; a pair 0,1; [wait 0s|a seal 0]; [drain 0; wait 9s; drain 2|drain 2; drain 0];
    wait 20s; down 1,3 20s; wait 5s; b start; b within 3s read 0; wait 40s; a insists free 0; wait 20s; remove 0,2; a list"
);

// The host that a distant leader has in mind begins to drain before that leader has a seat there. The root has no page.
// With three parcels, the other hosts have the bookings for the index.
play!(
    "moves/host-is-removed-in-a-drain",
    "4 servers, steady: a join 1h; [a seal 0,1*9,3*9|3 times a seal 0,1*3,3*3]; leader far 100ms from 2; drain 0; wait 700ms; drain 2; bare 2 9s; remove 2,0; a tidy"
);

// A drained server is down for a while, and comes back blank or is given up. No group needs it.
play!("moves/drained-server-reboots", "3 servers, steady: a join 1h; a seal 0; a pair 0,1; drain 0; wait 15s; blank 0 20s; safe; intact; wait 5s;
    a within 5s list; [wait 40s; add 0|abandon 0; safe; intact]; a list; a read 0; a read 1");

// Its drain is called off, so its reboot does cost a parcel.
play!(
    "moves/drained-server-lends-again",
    "3 servers, steady: a join 1h; a seal 0; drain 0; wait 15s; add 0; wait 3s; a seal 0; a list; wipe 0; wait 9s; a list"
);

// A round takes this leader two minutes, so it must carry many groups, past six hosts that refuse.
play!("moves/distant-leader-and-many-groups", "8 servers, 256 pages, steady: a join 1h; 24 times a seal 1 then a seal 2 then a seal 3 then a seal 4 then a seal 5 then a seal 6;
    a seal 7*60; 4 times a:other% join 1h then a:other% seal 0; a exit; leader far 300ms for 290s; drain 0; wait 280s; bare 0 1s");

// The host with the most room could take one parcel and a half.
play!(
    "moves/parcels-stay-together",
    "3 servers, 1024 pages, steady: a join 1h; 2 times a seal 0*400; a seal 1*300; a seal 2*400; a exit;
    drain 0; wait 20s; holds 1 700; holds 2 800"
);

// A free comes after the switch, and before the leader has freed the source.
play!("moves/free-waits-for-the-source", "2 servers, steady: a join 1h; a seal 0; leader far 100ms; drain 0; moved; wait 400ms; a cannot within 900ms free;
    wait 9s; a insists free; b read");

// The only server that a lister can reach has the moved part, and has missed its index.
play!("moves/lister-misses-the-index", "3 servers, steady: a join 1h; a seal 0; a:other join 1h; a:other seal 2*30; b join 1h; b cut 0,2 60s; a exit; leader far 20ms;
    drain 0; moved; leader cut 1 40s; freeze 1 5s; wait 1s; abandon 0; off 0; safe; wait 9s; b may within 5s list; wait 60s; b list");
