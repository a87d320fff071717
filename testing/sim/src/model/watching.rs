//! What it costs a fleet of idle clients to join a server and to be watched, and how soon a warden
//! has reclaimed the seats of the dead after a mass failure.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::Policy;
use keelring_protocol::layout::LeaseWord;

use crate::Violation;
use crate::actors::client::Client;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::run::lifecycle;
use crate::world::World;

/// A fleet of idle clients on one server, with one warden.
#[derive(Clone, Copy, Debug)]
pub struct IdleFleet {
    /// The server's seats.
    pub seats: u32,
    /// How many clients join, within one second.
    pub clients: usize,
    /// How many of them are left when the others die at once.
    pub survivors: usize,
}

/// The bytes that the server read and wrote for each client, and the time that reclaiming took.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct WatchingCost {
    /// Bytes until every client had been connected for at least a second.
    pub bytes_to_join: f64,
    /// Bytes a second while all were running.
    pub bytes_per_s: f64,
    /// Bytes a second for each survivor, from the deaths until the first lease could end.
    pub bytes_per_s_after_deaths: f64,
    /// The time from the deaths until every dead client's seat held nothing.
    pub reclaimed_after: Duration,
}

impl IdleFleet {
    /// Runs the fleet.
    ///
    /// # Errors
    ///
    /// Fails if the seats of the dead are never reclaimed, or if a survivor loses its lease.
    pub fn measure(self) -> Result<WatchingCost, Violation> {
        let mut scenario = Scenario { checked: false, ..Scenario::calm(1, 64, 4, 8, self.seats) };
        scenario.geometry.segment_len = 1 << 10;
        let cost = Rc::new(Cell::default());
        let shared = cost.clone();
        let outcome = World::run(scenario, false, async move |world| {
            shared.set(self.run(world).await);
        });
        outcome.violation.map_or(Ok(cost.get()), Err)
    }

    async fn run(self, world: &Rc<World>) -> WatchingCost {
        let geometry = world.scenario.geometry;
        let bytes_in = async |span: Duration, clients: usize| {
            world.sleep(span).await;
            std::mem::take(&mut world.counts.borrow_mut().bytes) as f64 / clients as f64
        };
        let mut clients = Vec::new();
        for _ in 0..self.clients {
            clients.push(Client::start(world, Policy::PLAIN));
            world.sleep(ms(1_000) / self.clients as u32).await;
        }
        let bytes_to_join = bytes_in(ms(1_000), self.clients).await;
        bytes_in(geometry.lease + geometry.quarantine, 1).await;
        let bytes_per_s = bytes_in(ms(4_500), self.clients).await / 4.5;

        world.rng.shuffle(&mut clients);
        clients.drain(self.survivors..).for_each(|client| client.process.kill());
        let died_at = world.now();
        let bytes_per_s_after_deaths = bytes_in(ms(3_500), self.survivors).await / 3.5;
        let is_reclaimed = || count_leased(world) <= self.survivors;
        lifecycle::expect(world, "the dead are reclaimed", ms(60_000), is_reclaimed).await;
        let has_lost = |client: &Rc<Client>| client.cache.counters().leases_lost.get() > 0;
        if count_leased(world) < self.survivors || clients.iter().any(has_lost) {
            world.fail("evicted", "a survivor lost its lease".into());
        }
        let reclaimed_after = world.now() - died_at;
        WatchingCost { bytes_to_join, bytes_per_s, bytes_per_s_after_deaths, reclaimed_after }
    }
}

fn count_leased(world: &World) -> usize {
    let layout = &world.node.layout;
    let word = |seat| LeaseWord::from_word(world.node.word(layout.lease_word(seat as u16)));
    (0..layout.geometry.seats).filter(|&seat| word(seat).state.is_leased()).count()
}
