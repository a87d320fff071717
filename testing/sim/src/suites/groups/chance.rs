//! Random plays: four clients' calls on two names, beside any faults of servers, links and wardens.

use super::stage::perform;
use crate::Outcome;
use crate::base::rng::Rng;

/// `X` stands for a client, `S` for a server and `T` for a time. Each play has only some kinds.
const FAULTS: [&str; 19] = [
    "down S T",
    "freeze S T",
    "wipe S",
    "X cut S T",
    "X alone T",
    "X pause T",
    "X reset",
    "X far 1ms~200ms for T",
    "X crash then X start",
    "& at verb X S N crash 0s; wait 1s; X crash; X start",
    "& at point N T then wait T",
    "leader killed 0s~3s",
    "leader deposed 0s~3s",
    "leader pause T then leader deposed 1s",
    "leader cut S T",
    "& at point N 2s then leader deposed 0s then wait 2s",
    "wardens restarted 0s~3s",
    "wardens saved",
    "wardens restored 0s~3s",
];

const CALLS: [&str; 10] =
    ["join 1h", "join 1h", "seal S", "seal S", "seal S,S", "list", "list", "read", "free", "close"];

pub(in crate::suites) fn run(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let servers = rng.within(1..=4);
    let mut faults = Vec::from_iter((0..rng.within(2..=6)).map(|_| rng.pick(&FAULTS)));
    faults.extend(faults.contains(&FAULTS[18]).then_some(FAULTS[17]));
    // With its only server, a pool would lose every mark.
    faults.retain(|fault| servers > 1 || *fault != "wipe S");
    let mut text = format!(
        "{servers} servers, 32 seats, 96 slots: a start now; b start now; c start now; d start; a visit 1h; a:other visit 1h"
    );
    for _ in 0..rng.within(20..=80) {
        let step = match rng.below(10) {
            0..2 if !faults.is_empty() => rng.pick(&faults).into(),
            2 => format!("wait 0s~{}", rng.pick(&["10ms", "2s"])),
            _ => {
                let (how, name) = (rng.pick(&["", "", "&"]), rng.pick(&["job", "job", "other"]));
                format!(
                    "{how} X:{name} may within {} {}",
                    rng.pick(&["300ms", "5s"]),
                    rng.pick(&CALLS)
                )
            }
        };
        let client = rng.pick(&['a', 'b', 'c', 'd']);
        let fill = |letter| match letter {
            'X' => client.to_string(),
            'S' => rng.within(0..=servers - 1).to_string(),
            'N' => rng.below(12).to_string(),
            'T' => rng.pick(&["0s~500ms", "0s~3s", "0s~12s"]).into(),
            _ => letter.to_string(),
        };
        text += &format!("; {}", String::from_iter(step.chars().map(fill)));
    }
    perform(text + "; await; wait 13s", seed, traced, false, async |_| {})
}
