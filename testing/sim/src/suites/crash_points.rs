//! Every fault between every two verbs of one small script, which takes every step that there is.

use std::rc::Rc;
use std::sync::OnceLock;

use keelring_protocol::Policy;

use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::actors::worker::Worker;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::run::lifecycle;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The faults, and whether the keep-alive is on.
const VARIANTS: [(Kind, u64, bool); 16] = [
    (Kind::Crash, 0, true),
    (Kind::Pause, 2_000, true),
    (Kind::Pause, 5_000, true),
    (Kind::Pause, 5_000, false),
    (Kind::Pause, 9_500, false),
    (Kind::Close, 0, true),
    (Kind::Reset, 0, true),
    (Kind::Reset, 300, false),
    (Kind::Reset, 3_500, false),
    (Kind::Reset, 9_500, false),
    (Kind::Stall, 5_000, true),
    (Kind::CutRequests, 5_000, false),
    (Kind::CutReplies, 1_500, false),
    (Kind::ServerPause, 5_000, true),
    (Kind::ServerRestart, 100, true),
    (Kind::ServerRollback, 1, true),
];

pub(super) const SPRUNG: &str = "crash_point";

/// Every variant at every place of one script.
pub(super) struct CrashPoints {
    /// Runs the script with a fault at a place, with or without the keep-alive, and perhaps traced.
    run_at: fn(usize, Injection, bool, bool) -> Outcome,
    /// The script's places without the keep-alive and with it. Its own faults make the two differ.
    places: OnceLock<[usize; 2]>,
}

impl CrashPoints {
    pub const fn new(run_at: fn(usize, Injection, bool, bool) -> Outcome) -> CrashPoints {
        CrashPoints { run_at, places: OnceLock::new() }
    }

    fn places(&self) -> [usize; 2] {
        let count = |keep_alive| {
            let crash = Injection { kind: Kind::Crash, span: ms(0) };
            let exists = |&place: &usize| {
                (self.run_at)(place, crash, keep_alive, false).counts.faults.contains_key(SPRUNG)
            };
            Vec::from_iter(0..1 << 14).partition_point(exists).max(1)
        };
        *self.places.get_or_init(|| [false, true].map(count))
    }

    /// The number of seeds after which the script has no more places in any variant.
    pub fn count(&self) -> u64 {
        let [without, with] = self.places();
        (without.max(with) * VARIANTS.len()) as u64
    }

    /// A variant that has run out of places begins again.
    pub fn run(&self, seed: u64, traced: bool) -> Outcome {
        let (kind, span, keep_alive) = VARIANTS[seed as usize % VARIANTS.len()];
        let place = seed as usize / VARIANTS.len() % self.places()[usize::from(keep_alive)];
        (self.run_at)(place, Injection { kind, span: ms(span) }, keep_alive, traced)
    }
}

pub(super) static OF_PAGES: CrashPoints = CrashPoints::new(run_at);

fn run_at(place: usize, injection: Injection, keep_alive: bool, traced: bool) -> Outcome {
    let scenario = Scenario { keep_alive, ..Scenario::calm(1, 52, 2, 1, 5) };
    World::run(scenario, traced, async move |world| {
        lifecycle::supervise(world);
        let stage = world.clone();
        world.spawn(async move {
            stage.failpoints.spring(Failpoint::after(place, injection)).await;
            stage.count_fault(SPRUNG);
        });
        script(world).await;
        lifecycle::conclude(world).await;
    })
}

/// The script follows the clock, so that it goes on whichever process is struck.
async fn script(world: &Rc<World>) {
    let at = |millis| world.executor.sleep_until(ms(millis));
    let aim = |client: &Client, step, places, kind| {
        let failpoint = Failpoint::at_step(step, places, Injection { kind, span: ms(0) });
        world.failpoints.arm(failpoint.only_for(&client.process));
    };
    fleet::start_warden(world);
    at(600).await;
    let eager = Policy::default().with_linger(ms(0));
    let [survivor, giver, taker] =
        [eager, Policy::PLAIN, Policy::PLAIN].map(|policy| Client::start(world, policy));

    // One client dies with a give that is committed and not finished.
    aim(&giver, "give.finish", 0, Kind::Crash);
    act(&giver, 4, 2);
    // Another loses its session with a claim in doubt, and dies with a second one not committed.
    at(620).await;
    aim(&taker, "take.claim", 1, Kind::Reset);
    act(&taker, 1, 0);
    at(640).await;
    aim(&taker, "take.claim", 1, Kind::Crash);
    // The third transacts while the ring is deep.
    for round in 0..3 {
        at(1_000 + 20 * round).await;
        act(&survivor, 2, 2);
    }
    // It loses its session with a ticket drawn, and leaves a hole. The network drops some of a
    // broken session's verbs, so it does that twice.
    for millis in [5_200, 5_300] {
        at(millis).await;
        aim(&survivor, "give.draw", 1, Kind::Reset);
        act(&survivor, 2, 2);
    }
    // It sweeps up all that the dead have left, and closes.
    at(5_400).await;
    for _ in 0..12 {
        act(&survivor, 52, 0);
        world.sleep(REFUSAL_LIMIT / 3).await;
    }
    survivor.close();
    // The quarantine ends.
    at(9_500).await;
}

/// Starts a worker that grabs some pages, writes one, and returns some.
fn act(client: &Rc<Client>, grabs: usize, returns: usize) {
    let mut worker = Worker::new(client);
    client.process.spawn(async move {
        worker.grab(grabs, REFUSAL_LIMIT).await;
        worker.touch().await;
        worker.give_back(returns);
        worker.touch().await;
    });
}
