//! Scripts in which a watcher's scans are slow although its link is wide.

use std::rc::Rc;

use keelring_protocol::Policy;
use keelring_protocol::layout::SeatState;

use super::links::require;
use super::ordeals::grab_all;
use super::staging::{count_seats, inject, start_holder};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::run::{faults, lifecycle};
use crate::world::World;
use crate::world::injection::Kind;

/// The numbers of seats. A scan that is too short says nothing about the link.
const SEATS: [u32; 3] = [128, 512, 4_096];

/// The number of scripts.
pub(super) const COUNT: u64 = 2 * SEATS.len() as u64 + 1;

pub(super) fn run(script: u64, seed: u64, traced: bool) -> Outcome {
    if script == COUNT - 1 {
        let mut scenario =
            Scenario { checked: false, ..Scenario::calm(seed, 10_000, 1_000, 2, 128) };
        scenario.geometry.segment_len = 8_192;
        return World::run(scenario, traced, ledger_is_read_from_afar);
    }
    let is_distant = script.is_multiple_of(2);
    let calm = Scenario::calm(seed, 64, 2, 2, SEATS[script as usize / 2]);
    // The keep-alive would end a paused watcher's session.
    let scenario = Scenario { checked: false, keep_alive: is_distant, ..calm };
    World::run(scenario, traced, async move |world| match is_distant {
        true => warden_moves_away(world).await,
        false => watcher_is_paused_twice(world).await,
    })
}

/// A warden's round trip grows to 0.9 s. Its session must last, since it counts no time between two.
async fn warden_moves_away(world: &Rc<World>) {
    let warden = fleet::start_warden(world);
    world.sleep(ms(2_000)).await;
    faults::slow_link(&warden, ms(900), ms(60_000));
    world.sleep(ms(60_000)).await;
    let has_resumed = !warden.session_ended_at.get().is_zero();
    require(world, !has_resumed, "an idle warden has let its session end".into());
}

/// The only watcher is paused in two scans in a row. A client dies just as it wakes.
async fn watcher_is_paused_twice(world: &Rc<World>) {
    let warden = fleet::start_warden(world);
    // At this distance, a scan is nearly always under way.
    faults::slow_link(&warden, ms(140), ms(20_000));
    for run in [4_000, 145].map(ms) {
        world.sleep(run).await;
        inject(world, Kind::Pause, 8_000, &warden);
        world.sleep(ms(8_000)).await;
    }
    let victim = start_holder(world).await;
    inject(world, Kind::Crash, 0, &victim.process);
    let is_back = || count_seats(world, SeatState::Quarantined) == 1;
    lifecycle::expect(world, "the seat is reclaimed", ms(9_000), is_back).await;
}

/// A warden moves away, and a client dies. The warden must not go on taking its link for a narrow one.
async fn ledger_is_read_from_afar(world: &Rc<World>) {
    let (warden, victim) = (fleet::start_warden(world), Client::start(world, Policy::PLAIN));
    grab_all(&victim).await;
    inject(world, Kind::Crash, 0, &victim.process);
    faults::slow_link(&warden, ms(900), ms(120_000));
    let is_in = |state| move || count_seats(world, state) == 1;
    lifecycle::expect(world, "the seat is fenced", ms(60_000), is_in(SeatState::Fenced)).await;
    lifecycle::expect(world, "the ledger is read", ms(9_000), is_in(SeatState::Reclaiming)).await;
}
