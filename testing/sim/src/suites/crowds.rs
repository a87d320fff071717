//! Storms on a fleet that is large enough to take turns, and wants more pages than there are.

use super::storms;
use crate::Outcome;
use crate::base::executor::{ms, us};
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let (clients, batch) = (rng.within(70..=100), rng.within(1..=4));
    let pages = (clients * batch * rng.pick(&[1, 2, 4])) as u32;
    let latency = rng.pick(&[us(20), us(250)]);
    let scenario = Scenario {
        keep_alive: rng.percent(50),
        latency,
        jitter: rng.pick(&[latency / 8, 4 * latency]),
        disorder: rng.pick(&[0, 10]),
        drift: rng.percent(50),
        clients,
        wardens: rng.within(0..=1),
        wake_period: rng.pick(&[ms(40), ms(100)]),
        held_max: 4 * batch,
        ..Scenario::calm(seed, pages, batch as u32, rng.within(1..=4) as u32, 2 * clients as u32)
    };
    storms::run_faults_on(scenario, &rng, traced)
}
