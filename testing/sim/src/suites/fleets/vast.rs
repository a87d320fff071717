//! An eighth of a vast server's clients die. Their pages must be back in time, at little cost to the others.

use keelring_protocol::Policy;
use keelring_protocol::layout::{LeaseWord, SeatState, Slot, SlotState};

use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::world::World;

scene!("fleets/vast-server", 0..2, |seed, traced| run(seed, traced, true));
scene!("fleets/vast-server-with-a-steady-warden", 0..1, |seed, traced| run(seed, traced, false));
scene!("fleets/deaths-in-a-row-on-a-vast-server", 0..1, deaths_in_a_row);

const CLIENTS: usize = 960;
const DEAD: usize = CLIENTS / 8;

fn run(seed: u64, traced: bool, restarts: bool) -> Outcome {
    let mut scenario = Scenario::calm(seed, 1 << 20, 8, 8, 1_024);
    (scenario.checked, scenario.clients, scenario.latency) = (false, 0, ms(1));
    if restarts {
        scenario.geometry.quarantine = ms(20_000);
    }
    World::run(scenario, traced, async move |world| {
        let layout = &world.node.layout;
        let state = |seat| LeaseWord::from_word(world.node.word(layout.lease_word(seat))).state;
        let seats_in = |meant| (0..1_024).filter(|&seat| state(seat) == meant).count();
        let open_takes = || {
            let slots =
                (0..layout.slots()).map(|at| Slot::from_word(world.node.word(layout.slot(at))));
            slots.filter(|slot| matches!(slot.state, SlotState::Taking(_))).count()
        };
        let expect = |holds: bool, finding: String| {
            if !holds {
                world.fail("stuck", finding);
            }
        };

        // Every other client holds nothing, as on a home that stands by.
        let warden = fleet::start_warden(world);
        let mut clients = Vec::new();
        for policy in [Policy::default(), Policy::PLAIN].into_iter().cycle().take(CLIENTS) {
            clients.push(Client::start(world, policy));
            world.sleep(ms(1)).await;
        }
        world.sleep(ms(3_000)).await;
        for client in clients[..DEAD].iter().step_by(2) {
            _ = client.grab_anywhere(1..=64, ms(0)).await;
        }
        world.sleep(ms(20)).await;
        clients[..DEAD].iter().for_each(|client| client.process.kill());
        world.sleep(ms(3_000)).await;
        expect(open_takes() > 0, "the dead have left no open take".into());

        let (all, peak) = bytes_moved(world, 50).await;
        let [owners, slots] = [layout.segments, layout.slots()].map(|words| 8 * u64::from(words));
        expect(seats_in(SeatState::Quarantined) == DEAD, "the reclaims are late".into());
        expect(open_takes() == 0, "open takes are left".into());
        expect(all < 75 * owners + 5 * slots, format!("the reclaims move {all} bytes"));
        expect(peak < 25 * owners, format!("the reclaims move {peak} bytes in 0.1 s"));

        // The warden restarts just before the quarantines end.
        if restarts {
            world.sleep(ms(15_000)).await;
            warden.kill();
            fleet::start_warden(world);
        }
        let (tenths, scans) = if restarts { (270, 16) } else { (100, 8) };
        let (all, _) = bytes_moved(world, tenths).await;
        expect(seats_in(SeatState::Quarantined) == 0, "the quarantines do not end".into());
        expect(all < scans * (owners + slots), format!("ending the quarantines moves {all} bytes"));
    })
}

/// Twenty clients die one after another. A few READs of the whole server must end all their quarantines.
fn deaths_in_a_row(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 1 << 20, 8, 8, 64) };
    scenario.geometry.quarantine = ms(20_000);
    World::run(scenario, traced, async |world| {
        let clients = [(); 20].map(|()| Client::start(world, Policy::default()));
        world.sleep(ms(2_000)).await;
        for client in &clients {
            client.process.kill();
            world.sleep(ms(150)).await;
        }
        world.sleep(ms(10_000)).await;
        let ((all, _), layout) = (bytes_moved(world, 250).await, &world.node.layout);
        let scan = 8 * u64::from(layout.segments + layout.slots());
        if !(scan..4 * scan).contains(&all) {
            world.fail("stuck", format!("ending the quarantines moves {all} bytes"));
        }
    })
}

/// The bytes that all verbs touch in so many tenths of a second, and in the busiest of them.
async fn bytes_moved(world: &World, tenths: usize) -> (u64, u64) {
    let (mut all, mut peak) = (0, 0);
    for _ in 0..tenths {
        let before = world.counts.borrow().bytes;
        world.sleep(ms(100)).await;
        let moved = world.counts.borrow().bytes - before;
        (all, peak) = (all + moved, moved.max(peak));
    }
    (all, peak)
}
