//! Storms on a fleet that is large enough to take turns, and wants more pages than there are.

use super::storms;
use crate::Outcome;
use crate::dice::Dice;
use crate::executor::{ms, us};
use crate::scenario::Scenario;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let dice = Dice::new(seed);
    let (clients, batch) = (dice.within(70..=100), dice.within(1..=4));
    let pages = (clients * batch * dice.pick(&[1, 2, 4])) as u32;
    let latency = dice.pick(&[us(20), us(250)]);
    let scenario = Scenario {
        keep_alive: dice.percent(50),
        latency,
        jitter: dice.pick(&[latency / 8, 4 * latency]),
        disorder: dice.pick(&[0, 10]),
        drift: dice.percent(50),
        clients,
        wardens: dice.within(0..=1),
        beat: dice.pick(&[ms(40), ms(100)]),
        appetite: 4 * batch,
        ..Scenario::calm(seed, pages, batch as u32, dice.within(1..=4) as u32, 2 * clients as u32)
    };
    storms::run_faults_on(scenario, &dice, traced)
}
