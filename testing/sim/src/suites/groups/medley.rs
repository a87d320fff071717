//! Random plays that mix what the others keep apart: closes and old disks, copies and moves, racks and homes.

use super::stage::perform;
use crate::Outcome;
use crate::base::rng::Rng;

scene!("moves/medley", 0..100, run);

/// `S` stands for the server that this act strikes. Each act ends with the time that a repair may take.
const LOSSES: [&str; 8] = [
    "down S 0s~30s",
    "freeze S 0s~30s",
    "blank S 0s~10s",
    "& wipe S",
    "& abandon S then wait 0s~9s then add S",
    "& replace S",
    "& drain S then wait 0s~3s then add S",
    "leader cut S 10s~30s",
];

/// `X` stands for a client, `R` for any server and `N` for a number.
const FAULTS: [&str; 19] = [
    "X pause 0s~6s",
    "X cut R 0s~9s",
    "X alone 0s~9s",
    "X reset",
    "X far 1ms~100ms for 0s~5s",
    "X exit; X start; X may join 1h; X:other may join 1h",
    "& at verb X R N crash 0s; wait 1s; X crash; X start; X may join 1h; X:other may join 1h",
    "& at verb X R N pause 0s~6s",
    "& at verb X R N reset 0s~1s",
    "down R 0s~2s",
    "leader far 1ms~40ms for 0s~9s",
    "leader killed 0s~3s",
    "leader deposed 0s~3s",
    "& at verb leader R N crash 0s then leader deposed 1s",
    "& at verb leader R N pause 1s~9s then leader deposed 1s",
    "& at verb leader R N reset 0s~1s",
    "& at point N 3s then leader deposed 0s then wait 3s",
    "wardens restarted 0s~3s",
    "& wardens saved then wait 0s~9s then wardens restored 0s~3s",
];

fn run(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let servers = rng.pick(&[3, 3, 4, 4, 5, 7]);
    let faults = Vec::from_iter((0..rng.within(1..=5)).map(|_| rng.pick(&FAULTS)));
    let fabric = rng.pick(&["tcp", "rdma"]);
    let mut text = format!("{servers} servers, {fabric}, 96 pages, 32 seats, 96 slots: ");
    if servers > 3 && rng.percent(50) {
        text += "rack 0,1 east; ";
    }
    text += "a start now; b start now; c start; a join 1h; b join 1h; c join 1h";
    text += "; a:other join 1h; b:other join 1h; c:other join 1h";
    let mut seals = 1;
    for _ in 0..rng.within(1..=2) {
        let (victim, strikes_at) = (rng.within(0..=servers - 1), rng.below(20));
        for number in 0..40 {
            let step = match rng.below(12) {
                _ if number == strikes_at => rng.pick(&LOSSES).into(),
                0..2 => rng.pick(&faults).into(),
                2..4 => format!("wait 0s~{}", rng.pick(&["10ms", "500ms", "6s"])),
                _ => call(&rng, servers, &mut seals),
            };
            let (client, any) = (rng.pick(&['a', 'b', 'c']), rng.within(0..=servers - 1));
            let fill = |letter| match letter {
                'X' => client.to_string(),
                'S' => victim.to_string(),
                'R' => any.to_string(),
                'N' => rng.below(16).to_string(),
                _ => letter.to_string(),
            };
            text += &format!("; {}", String::from_iter(step.chars().map(fill)));
        }
        text += "; await; wait 60s; whole 0s; a join 1h; a list";
    }
    perform(text, seed, traced, false, async |_| {})
}

/// A call of the client `X`, which may name any of the `seals` so far.
fn call(rng: &Rng, servers: usize, seals: &mut u64) -> String {
    let mut beside = rng.pick(&["", "&"]);
    let verb = match rng.below(24) {
        0 => "close".into(),
        1..4 => "join 1h".into(),
        4..7 => "list".into(),
        7..16 => format!("{} {}", rng.pick(&["read", "read", "free"]), rng.below(*seals)),
        _ => {
            (*seals, beside) = (*seals + 1, "");
            let first = Vec::from_iter((0..rng.within(1..=2)).map(|_| rng.within(0..=servers - 1)));
            let second = first.iter().map(|at| (at + rng.within(1..=servers - 1)) % servers);
            let all = Vec::from_iter(first.iter().copied().chain(second).map(|at| at.to_string()));
            format!("{} {}", rng.pick(&["seal", "pair", "pair"]), all.join(","))
        }
    };
    format!("{beside} X:{} may within 3s {verb}", rng.pick(&["job", "job", "other"]))
}

// The leader is held up while it gives a group a share, and that server is replaced meanwhile. The new one is not full.
play!(
    "groups/share-of-a-replaced-server",
    "3 servers, steady: a join 1h; a grab 2;
    & at point [#4] 8s then abandon 2 then add 2 then wait 2s; a may seal; await; a list"
);

// A server is repaired and removed while the leader cannot see the repair's mark.
play!("groups/unseen-repair", "2 servers, steady: a join 1h; a seal 0; a seal 1; damage 1 root; a exit; wait 1s; leader cut 1 1h;
    repair 1; drain 1; remove 1; off 1; b start; b join 1h; b list");

// A member takes a seat after its last call, and is cut off from that server. The leader cannot see its other seat.
play!(
    "groups/later-seat-is-lost",
    "2 servers, steady: down 0 5s; a start; a join 6s; wait 7s; a seal 0;
    leader cut 1 30s; a cut 0 25s; wait 35s; a list"
);

// The wardens restart while a server is blank, on which the group has never had a share.
scene!("groups/cold-start-beside-an-unused-server", 0..2, |seed, traced| {
    let text = "3 servers, steady: a join 1h; a seal 0; blank 2 1s; wait 3s; wardens restarted 1s; wait 40s";
    perform(text.into(), seed, traced, false, async |stage| {
        stage.oracle().is_in_doubt = false;
        stage.play("a list").await;
    })
});

// Old disks forget a close. A blank server puts the group's end off, although the wardens have the whole map.
play!("groups/forgotten-close-beside-a-blank-server", "3 servers, steady: a join 1h; b join 1h; wardens saved; a alone 6s; b close;
    wait 4s; blank 2 100ms; wardens restored 1s; wait 5s; a cannot seal 1; wait 30s; a too-late list");
