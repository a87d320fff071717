//! Random plays in which distant clients call without a break while their parcels move, on a fabric that tears
//! and reorders verbs. In other plays a move takes milliseconds, so few calls meet one.

use futures_util::future::join_all;

use super::stage::perform;
use crate::Outcome;
use crate::base::rng::Rng;

scene!("moves/races", 0..40, run);

// A full server cannot take a copy of a drain's index. The only other host is then lost.
play!(
    "moves/index-without-room",
    "3 servers, steady: a join 1h; a pair 0,1; b grab 1*63; drain 0; wait 5s;
    leader killed 1s; wipe 2; wait 10s; a list; b exit; whole 30s; remove 0; a list"
);

/// `R` stands for any server, `N` for a number, and `X` for a client.
const FAULTS: [&str; 12] = [
    "X pause 0s~2s",
    "X reset",
    "X cut R 0s~2s",
    "X far 1ms~150ms from R for 0s~9s",
    "& at verb X R N pause 0s~2s",
    "& at verb X R N stall 0s~900ms",
    "down R 0s~1s",
    "leader deposed 0s~1s",
    "leader killed 0s~1s",
    "& at verb leader R N pause 1s~5s move seal free settings then leader deposed 0s",
    "& at verb leader R N reset 0s~1s move seal free settings",
    "wardens restarted 0s~1s",
];

const LOSSES: [&str; 4] = ["wipe R", "blank R 0s~2s", "down R 13s~20s", "leader cut R 13s~20s"];

fn run(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let (servers, losses) = (rng.within(3..=4), rng.pick(&[0, 1, 1, 3]));
    let faults = Vec::from_iter((0..rng.within(1..=3)).map(|_| rng.pick(&FAULTS)));
    let (fabric, disorder) = (rng.pick(&["tcp", "rdma"]), rng.pick(&[0, 10, 50]));
    let mut text =
        format!("{servers} servers, {fabric}, {disorder} disorder, 160 pages, 8 to a batch");
    text += ", 48 seats, 192 slots: a join 1h; b join 1h; c join 1h; d join 1h";
    for who in ["b", "c", "d", "leader"] {
        text += &format!("; {who} far 0s~{}ms for 30s", rng.pick(&[1, 10, 60]));
    }
    // A thread has so many steps, spread over about 20 s.
    let mut threads = Vec::new();
    let mut thread = |count: usize, step: &dyn Fn(usize) -> String| {
        let mut steps = String::new();
        for number in 0..count {
            let server = rng.within(0..=servers - 1).to_string();
            let step = step(number).replace('R', &server).replace('N', &rng.below(12).to_string());
            let step = step.replace('X', rng.pick(&["a", "b", "c", "d"]));
            steps += &format!("wait 0s~{}ms; {step};", 40_000 / count);
        }
        threads.push(steps);
    };
    thread(24, &|_| {
        let first = Vec::from_iter((0..rng.within(1..=3)).map(|_| rng.within(0..=servers - 1)));
        let second = first.iter().map(|at| (at + rng.within(1..=servers - 1)) % servers);
        let all = Vec::from_iter(first.iter().copied().chain(second).map(|at| at.to_string()));
        format!("a may within 1s {} {}", rng.pick(&["seal", "pair", "pair"]), all.join(","))
    });
    for client in ['b', 'c'] {
        thread(12, &|at| format!("{client} may within 2s free {}", rng.within(0..=2 * at)));
    }
    for client in ['b', 'c', 'd', 'd'] {
        thread(100, &|at| format!("{client} may within 1s read {}", rng.within(0..=at / 4)));
    }
    thread(30, &|_| "d may within 1s list".into());
    thread(5, &|_| "drain R then wait 0s~3s then add R".into());
    thread(8, &|_| rng.pick(&faults).into());
    // One loss must cost no pair. Several may, if the lists say so.
    let warning = if losses > 1 { "risky then " } else { "" };
    thread(losses, &|_| format!("{warning}{}", rng.pick(&LOSSES)));
    perform(text, seed, traced, false, async move |stage| {
        join_all(threads.iter().map(|steps| stage.play(steps))).await;
        stage.play("await; wait 60s; whole 0s; a list; 24 times a may read %").await;
    })
}
