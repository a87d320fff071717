//! The fleet, and faults at random.

use std::rc::Rc;
use std::time::Duration;

use crate::client::{Client, start_warden};
use crate::executor::ms;
use crate::faults::{Blow, Trap};
use crate::scenario::policy;
use crate::worker::Worker;
use crate::world::World;

/// The steps at which faults are aimed.
const STEPS: [&str; 20] = [
    "take.draw",
    "take.claim",
    "take.commit",
    "take.finish",
    "give.draw",
    "give.claim",
    "give.commit",
    "give.finish",
    "page.write",
    "ledger.claim",
    "join",
    "renew",
    "sweep",
    "undo",
    "resume.fence",
    "adopt.fence",
    "adopt.fence",
    "adopt.close",
    "vacate",
    "clean",
];

/// Starts a client with one to three workers.
pub(crate) fn start_client(world: &Rc<World>) -> Rc<Client> {
    let client = Client::start(world, policy(&world.dice));
    for _ in 0..world.dice.within(1..=3) {
        client.process.spawn(Worker::new(&client).run());
    }
    client
}

/// Starts the clients and wardens that the fleet lacks, each with this chance in percent.
pub(crate) fn replenish(world: &Rc<World>, chance: u64) {
    let processes = world.processes.borrow().clone();
    let clients = processes.iter().filter(|at| at.client.borrow().strong_count() > 0).count();
    for _ in (clients..world.scenario.clients).filter(|_| world.dice.percent(chance)) {
        start_client(world);
    }
    let wardens = processes.len() - clients;
    for _ in (wardens..world.scenario.wardens).filter(|_| world.dice.percent(chance)) {
        start_warden(world);
    }
}

/// Runs the fleet for the scenario's storm.
pub(crate) async fn rage(world: &Rc<World>) {
    let (dice, scenario) = (&world.dice, &world.scenario);
    replenish(world, 100);
    while world.now() < scenario.storm {
        world.sleep(dice.up_to(scenario.lull)).await;
        replenish(world, 50);
        if scenario.kinds.is_empty() {
            continue;
        }
        let blow = Blow { kind: dice.pick(&scenario.kinds), span: span(world) };
        if dice.percent(75) {
            let verbs = dice.pick(&[3, 8, 30]);
            world.traps.arm(Trap::at_step(dice.pick(&STEPS), dice.within(0..=verbs), blow));
        } else if !world.processes.borrow().is_empty() {
            let victim = dice.pick(&world.processes.borrow());
            blow.strike(&victim);
        }
    }
}

/// How long a fault lasts. Short ones make races, and those near a limit try it.
fn span(world: &World) -> Duration {
    let (dice, scenario) = (&world.dice, &world.scenario);
    let span = match dice.below(8) {
        0 => dice.up_to(40 * scenario.latency),
        1 | 2 => dice.up_to(ms(800)),
        3 => ms(2_000),
        4 => scenario.geometry.lease + dice.up_to(ms(800)),
        _ => dice.up_to(scenario.span_max),
    };
    span.min(scenario.span_max)
}
