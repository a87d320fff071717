//! A worker's errand, through the shipped cache. The worker may stall between any two of its steps.

use std::cell::Cell;
use std::task::Poll;
use std::time::Duration;

use keelring_protocol::Runtime;
use keelring_protocol::client::cache::{Errand, Handle};

use super::Client;
use crate::base::executor::{ms, us};
use crate::machines::platform::Simulated;

/// The longest stalls. The last outlasts a lease and its reclaim.
const STALLS: [Duration; 5] = [us(200), ms(1), ms(100), ms(1_000), ms(8_000)];

impl Client {
    /// Takes one step of a script's errand. Once that is ready, says whether it has got pages.
    pub fn step_errand(&self, errand: &mut Errand<Simulated>) -> Poll<bool> {
        let mut pages = Vec::new();
        let outcome = errand.step(&mut pages);
        self.tell_of_pages(&pages);
        outcome.map(|kept| kept.is_some())
    }

    /// Runs an errand if one is on offer, and says how many pages it has got. The time for which the worker
    /// has stalled is added to `stalled`.
    pub(super) async fn run_errand(
        &self,
        (least, most): (usize, usize),
        patience: Duration,
        stalled: &Cell<Duration>,
        pages: &mut Vec<Handle>,
    ) -> Option<usize> {
        let (world, who) = (self.world(), &self.process);
        let chance = world.scenario.errand_stalls?;
        let mut errand = Errand::begin(&*self.cache, least, most, patience)?;
        let (mut stalls_in, mut looked_at) =
            (world.rng.percent(chance).then(|| world.rng.below(12)), who.time());
        loop {
            let began = who.time();
            if let Poll::Ready(kept) = errand.step(pages) {
                // The step before the last one checked the validity window.
                self.cache.platform().preempted_for.set(began - looked_at);
                if kept.is_none() {
                    // The library cannot tell a grab whose errand has failed from one that starts now.
                    drop(errand);
                    self.tell_of_start();
                }
                return kept;
            }
            looked_at = began;
            let stalls = stalls_in == Some(0) && !world.workers_stopped.get();
            stalls_in = stalls_in.and_then(|steps| steps.checked_sub(1));
            if stalls {
                let (span, askers) =
                    (world.rng.up_to(world.rng.pick(&STALLS)), isize::from(least == 1));
                world.count_fault("errand_stall");
                world.demand.borrow_mut().preempts(who.id(), askers);
                who.sleep_until(who.now() + span).await;
                world.demand.borrow_mut().preempts(who.id(), -askers);
                stalled.update(|sum| sum + span);
            } else {
                who.sleep_until(who.now() + world.scenario.latency).await;
            }
        }
    }
}
