//! Starting the wardens that watch the servers and hear pleas.

use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::select;
use keelring_protocol::council::WardenList;
use keelring_protocol::{Survey, run_warden};

use crate::actors::pleas::Dialer;
use crate::actors::wardens;
use crate::base::executor::ms;
use crate::fabric;
use crate::machines::process::{Process, WARDEN};
use crate::world::World;
use crate::world::council::Warden;

/// How often a warden compares the servers that it watches with the pool's.
const REVIEW_PERIOD: Duration = ms(500);

/// The address of the voter that has this place. Each has a machine of its own.
pub(crate) fn voter_address(place: usize) -> String {
    format!("voter-{place}:1")
}

/// Lists the wardens that vote, and starts them.
pub(crate) fn list_voters(pool: &[Rc<World>]) {
    let (world, voters) = (&pool[0], pool[0].scenario.voters);
    let places = 0..voters.max(1);
    world.council.list.replace(WardenList::new(places.clone().map(voter_address)));
    world.voters.0.replace(places.map(|_| Weak::new()).collect());
    match voters {
        0 => world.voters.0.borrow_mut()[0] = Rc::downgrade(&listen(world, &[], Some(0)).process),
        _ => replace_voters(world, 100),
    }
}

/// Changes the list of wardens, which takes a cold start.
pub(crate) fn relist(world: &Rc<World>, places: std::ops::Range<usize>) {
    let (epoch, addresses) =
        (world.council.list.borrow().epoch + 1, places.map(voter_address).collect());
    world.council.list.replace(WardenList { epoch, addresses });
    wardens::restart_with(world, world.council.state.clone().into_inner(), ms(500));
}

/// Starts a warden that watches one server, and has no vote.
pub(crate) fn start_warden(world: &Rc<World>) -> Rc<Process> {
    start(std::slice::from_ref(world), None).facets[0].clone()
}

/// Starts one such warden for the whole pool. In a large pool it writes the board.
pub(crate) fn start_pool_warden(pool: &[Rc<World>]) -> Vec<Rc<Process>> {
    start(pool, None).facets.clone()
}

/// Starts a warden of the whole pool at a [`voter_address`]. What is left of the last one there dies.
pub(crate) fn start_voter(pool: &[Rc<World>], place: usize) -> Rc<Warden> {
    let last = pool[0].council.listener(&voter_address(place));
    last.iter().flat_map(|it| &it.facets).filter(|it| !it.life.is_dead()).for_each(Process::kill);
    let warden = start(pool, Some(place));
    if let Some(voter) = pool[0].voters.0.borrow_mut().get_mut(place) {
        *voter = Rc::downgrade(&warden.process);
    }
    warden
}

/// Replaces each of the scenario's voters that is dead, with this chance in percent.
pub(crate) fn replace_voters(world: &World, chance: u64) {
    for place in 0..world.pool()[0].scenario.voters {
        let last = world.council.listener(&voter_address(place));
        let lives =
            |it: Rc<Warden>| !it.process.life.is_dead() && it.facets[world.index].is_listed();
        if !last.is_some_and(lives) && world.rng.percent(chance) {
            start_voter(&world.pool(), place);
        }
    }
}

/// Starts a warden that only watches this server, if the scenario needs one and has none. It gives way to the next.
pub(crate) fn ensure_warden(world: &Rc<World>) {
    let is_needed = world.scenario.needs_warden && world.pool()[0].scenario.voters == 0;
    if is_needed && !world.processes.borrow().iter().any(|it| it.is_warden()) {
        let warden = listen(world, std::slice::from_ref(world), None);
        watch(world, &warden, 0, Rc::default());
        world.default_warden.replace(Some(warden.process.clone()));
    }
}

fn start(pool: &[Rc<World>], place: Option<usize>) -> Rc<Warden> {
    let (warden, survey) = (listen(&pool[0], pool, place), Rc::<Survey>::default());
    for (facet, world) in pool.iter().enumerate() {
        world.default_warden.take().inspect(Process::kill);
        // Only groups depend on a warden to catch a node up.
        if world.scenario.geometry.parcel_slots > 0 {
            warden.facets[facet].spawn(catch_up(world.clone()));
        }
        watch(world, &warden, facet, survey.clone());
    }
    warden
}

/// Starts a warden's listener. The warden is to watch these servers, of which `world` is the first.
fn listen(world: &Rc<World>, watched: &[Rc<World>], place: Option<usize>) -> Rc<Warden> {
    let process = world.new_process(WARDEN);
    let address = place.map_or(format!("watcher-{}:1", process.id().0), voter_address);
    let facet = |it: &Rc<World>| match it.index == world.index {
        true => process.clone(),
        false => it.new_facet(&process),
    };
    let facets = watched.iter().map(facet).collect();
    let warden = Rc::new(Warden { address, process, facets, verdicts: Default::default() });
    world.council.wardens.borrow_mut().push(warden.clone());
    let (own, dialer) = (warden.clone(), Dialer(world.clone(), warden.process.clone()));
    warden.process.spawn(async move { match own.verdicts.run(&dialer, &own.address).await {} });
    warden
}

fn watch(world: &Rc<World>, warden: &Rc<Warden>, facet: usize, survey: Rc<Survey>) {
    let (process, world, warden) = (warden.facets[facet].clone(), world.clone(), warden.clone());
    let server = fabric::server(&world, &process);
    process.start(async move {
        let dial = |other| world.pool().get(other).map(|at| fabric::server(at, &at.new_operator()));
        // A removed server must not count among those that the warden cannot reach.
        let until_gone = async |is_gone: bool| {
            while is_gone != (world.is_removed.get() && world.node.closed_until() > world.now()) {
                world.sleep(REVIEW_PERIOD).await;
            }
        };
        loop {
            let watching = run_warden(&server, &survey, &warden.verdicts, dial, |_| {}, |_| {});
            select(pin!(watching), pin!(until_gone(true))).await;
            until_gone(false).await;
        }
    });
}

/// Lets the wardens elect a leader once a node has restarted, and needs a stamp.
async fn catch_up(world: Rc<World>) {
    loop {
        world.sleep(ms(500)).await;
        if wardens::is_unstamped(&world) {
            return wardens::start(&world);
        }
    }
}
