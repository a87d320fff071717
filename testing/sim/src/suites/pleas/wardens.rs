//! Faults of the wardens and changes of their list, while only its pleas keep a client's seat.

use std::rc::Rc;

use keelring_protocol::base::timing::LEASE;

use super::{Cast, run, run_on, scenario};
use crate::Outcome;
use crate::actors::{fleet, wardens};
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::run::faults::slow_link;
use crate::suites::staging::{inject, restore_settings};
use crate::world::council::Warden;
use crate::world::injection::Kind;

scene!("pleas/wardens-paused", 0..12, |seed, traced| run(seed, traced, paused));
scene!("pleas/wardens-restarted", 0..12, |seed, traced| run(seed, traced, restarted));
scene!("pleas/wardens-cut-off", 0..24, |seed, traced| run(seed, traced, cut_off));
scene!("pleas/island", 0..6, |seed, traced| run(seed, traced, island));
scene!("pleas/deaf-minority", 0..12, |seed, traced| {
    with_voters([3, 5][seed as usize % 2], seed, traced, deaf_minority)
});
scene!("pleas/slow-voter", 0..8, |seed, traced| with_voters(3, seed, traced, slow_voter));
scene!("pleas/stale-list", 0..4, |seed, traced| with_voters(3, seed, traced, stale_list));
scene!("pleas/moved-voter", 0..4, |seed, traced| with_voters(1, seed, traced, move_the_voter));
scene!("pleas/unnoticed-move", 0..4, |seed, traced| with_voters(1, seed, traced, move_unnoticed));
scene!("pleas/new-voter", 0..4, |seed, traced| with_voters(1, seed, traced, new_voter));
scene!("pleas/council-grows", 0..8, |seed, traced| with_voters(1, seed, traced, council_grows));

fn with_voters(
    voters: usize,
    seed: u64,
    traced: bool,
    script: impl AsyncFnOnce(&Cast) + 'static,
) -> Outcome {
    run_on(Scenario { voters, ..scenario(seed) }, traced, script)
}

impl Cast {
    fn voters(&self) -> Vec<Rc<Warden>> {
        (0..self.world().scenario.voters).map(|place| self.voter(place)).collect()
    }

    /// Cuts the client off from one warden.
    fn part_from(&self, warden: &Warden, millis: u64) {
        let until = self.world().now() + ms(millis);
        self.client().pleas.cuts.borrow_mut().insert(warden.process.id(), until);
    }

    /// Cuts the client off from the first server. Its notes on the others would hide what the wardens hear.
    fn depend_on_pleas(&self, millis: u64) {
        self.client().pleas.leaves_no_notes.set(true);
        self.cut_from(1, millis);
    }

    /// Lets the client plead for over a lease, and go on for this long.
    async fn plead(&self, millis: u64) {
        self.depend_on_pleas(35_000 + millis);
        self.world().sleep(ms(35_000)).await;
    }
}

/// Every warden is paused for over a lease, all at once or in turn.
async fn paused(cast: &Cast) {
    cast.plead(100_000).await;
    for voter in cast.voters() {
        inject(cast.world(), Kind::Pause, 45_000, &voter.process);
        cast.world().sleep(ms(10_000 * (cast.variant % 2))).await;
    }
    cast.expect_kept().await;
}

/// Every warden is killed or loses its machine, all at once or in turn, and starts again.
async fn restarted(cast: &Cast) {
    cast.plead(100_000).await;
    for (place, voter) in cast.voters().iter().enumerate() {
        voter.process.pleas.sends_fin.set(cast.variant % 4 >= 2);
        inject(cast.world(), Kind::Crash, 0, &voter.process);
        cast.world().sleep(ms(8_000 * (cast.variant % 2))).await;
        fleet::start_voter(&cast.pool, place);
    }
    cast.expect_kept().await;
}

/// Every warden is cut off from everything for over a lease, all at once or in turn. They may be back at the
/// servers a little sooner than the client is back at them.
async fn cut_off(cast: &Cast) {
    cast.plead(100_000).await;
    for voter in cast.voters() {
        voter.facets.iter().for_each(|it| inject(cast.world(), Kind::CutBoth, 45_000, it));
        cast.part_from(&voter, 45_000 + 1_000 * (cast.variant / 2 % 4));
        cast.world().sleep(ms(10_000 * (cast.variant % 2))).await;
    }
    cast.expect_kept().await;
}

/// The first server is cut off, together with the only warden or with a minority.
async fn island(cast: &Cast) {
    let (world, voters) = (cast.world(), cast.voters());
    let (inside, outside) = voters.split_at((voters.len() / 2).max(1));
    for voter in inside {
        voter.facets[1..].iter().for_each(|it| inject(world, Kind::CutBoth, 90_000, it));
        let others = outside.iter().map(|it| (it.process.id(), world.now() + ms(90_000)));
        voter.process.pleas.cuts.borrow_mut().extend(others);
        cast.part_from(voter, 90_000);
    }
    outside.iter().for_each(|it| inject(world, Kind::CutBoth, 90_000, &it.facets[0]));
    cast.depend_on_pleas(90_000);
    cast.expect_kept().await;
}

/// A minority reads every server and hears no plea. It neither ends the client's lease nor prolongs it after a kill.
async fn deaf_minority(cast: &Cast) {
    let voters = cast.voters();
    voters[..voters.len() / 2].iter().for_each(|it| cast.part_from(it, 100_000));
    cast.depend_on_pleas(70_000);
    cast.expect_kept().await;
    cast.client().pleas.sends_fin.set(true);
    inject(cast.world(), Kind::Crash, 0, cast.client());
    cast.expect_back(LEASE - ms(600), ms(9_000)).await;
}

/// One voter hears the client again just before another has missed it for a lease. That other's vote comes late.
async fn slow_voter(cast: &Cast) {
    fleet::start_pool_warden(&cast.pool);
    cast.part_from(&cast.voter(0), 35_000 + 29_400);
    cast.plead(45_000).await;
    let slow = cast.voter(1);
    cast.part_from(&slow, 45_000);
    slow.facets.iter().for_each(|it| slow_link(it, ms(2_800), ms(40_000)));
    cast.expect_kept().await;
}

/// One server's map is from the time when the first warden voted alone. That warden hears no plea.
async fn stale_list(cast: &Cast) {
    let (world, server) = (cast.world(), &cast.pool[cast.variant as usize % 2]);
    fleet::relist(world, 0..1);
    world.sleep(ms(2_000)).await;
    let earlier = server.node.memory.borrow().clone();
    fleet::relist(world, 0..3);
    world.sleep(ms(2_000)).await;
    wardens::kill(world, ms(70_000));
    restore_settings(server, &earlier);
    cast.part_from(&cast.voter(0), 70_000);
    cast.depend_on_pleas(70_000);
    cast.expect_kept().await;
}

/// The only warden moves to another address while the client can read no map.
async fn move_the_voter(cast: &Cast) {
    let world = cast.world();
    fleet::start_voter(&cast.pool, 1);
    world.sleep(ms(2_000)).await;
    cast.cut_from(3, 70_000);
    world.sleep(ms(5_000)).await;
    make_only_voter(cast, 1);
    cast.expect_kept().await;
    make_only_voter(cast, 0);
}

/// The same, and the client has lost the old voter, which could have named the new one. It reaches nobody that it
/// knows of, and keeps its seat for a whole lease from the move.
async fn move_unnoticed(cast: &Cast) {
    let world = cast.world();
    cast.part_from(&cast.voter(0), 72_000);
    fleet::start_voter(&cast.pool, 1);
    world.sleep(ms(2_000)).await;
    cast.cut_from(3, 70_000);
    world.sleep(ms(5_000)).await;
    make_only_voter(cast, 1);
    cast.expect_back(ms(30_000), ms(40_000)).await;
    make_only_voter(cast, 0);
}

/// A warden that has never heard the client becomes the only voter. The client reaches it 20 s later.
async fn new_voter(cast: &Cast) {
    let newcomer = fleet::start_voter(&cast.pool, 1);
    cast.part_from(&newcomer, 55_000);
    cast.plead(40_000).await;
    make_only_voter(cast, 1);
    cast.expect_kept().await;
    make_only_voter(cast, 0);
}

/// While the client can read no map, two voters join the only one. That one may then die.
async fn council_grows(cast: &Cast) {
    let (world, first) = (cast.world(), cast.voter(0));
    cast.cut_from(3, 90_000);
    world.sleep(ms(5_000)).await;
    for place in 1..3 {
        let voter = fleet::start_voter(&cast.pool, place);
        fleet::relist(world, 0..place + 1);
        world.voters.0.borrow_mut().push(Rc::downgrade(&voter.process));
    }
    world.sleep(ms(10_000)).await;
    if cast.variant % 2 == 1 {
        inject(world, Kind::Crash, 0, &first.process);
    }
    cast.expect_kept().await;
    make_only_voter(cast, 0);
}

fn make_only_voter(cast: &Cast, place: usize) {
    fleet::relist(cast.world(), place..place + 1);
    cast.world().voters.0.replace(vec![Rc::downgrade(&cast.voter(place).process)]);
}
