//! Scripts in which calls or reclaims want more of a client's link than it can carry.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::client::parcels::{Member, ParcelRef};
use keelring_protocol::layout::{Geometry, PAGE_SIZE};
use keelring_protocol::{Policy, Runtime, ServerId};

use super::links::require;
use super::staging::{inject, start_holder};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::{ms, us};
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::machines::direct::{Direct, at_once};
use crate::run::faults::slow_link;
use crate::world::World;
use crate::world::injection::Kind;

/// The number of scripts.
pub(super) const COUNT: u64 = 8;

/// 10 Mbit/s, in bytes a second.
const NARROW: u64 = 1_250_000;

const THREADS: usize = 400;
const HOUR: Duration = Duration::from_secs(3_600);

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let script = seed % COUNT;
    let pages = if matches!(script, 5 | 6) { 1 << 22 } else { 1 << 16 };
    let geometry =
        Geometry::new(pages).with_lease(LEASE).with_seats(256).with_parcel_slots(1 << 15);
    // The checker takes time in proportion to the pool.
    let scenario = Scenario { geometry, checked: false, ..Scenario::unheard(seed, pages, 1, 1, 1) };
    World::run(scenario, traced, async move |world| match script {
        0 => many_lists(world).await,
        1 => lists_that_are_given_up(world).await,
        2 => many_frees(world).await,
        3 => many_joins(world).await,
        4 => many_closes(world).await,
        5 => reclaiming_bystander(world).await,
        6 => two_narrow_wardens(world).await,
        _ => lists_from_afar(world).await,
    })
}

/// Runs `work` while a client's link is narrow. No renewal may be late enough to close the client's
/// validity window.
async fn congested<T>(client: &Client, work: impl Future<Output = T>) -> T {
    let world = client.world();
    client.process.own_link.bytes_per_s.set(Some(NARROW));
    let watch = async {
        loop {
            let is_valid = client.cache.is_valid(ServerId::new(0), client.process.now());
            require(world, is_valid, "a renewal is stuck behind other work".into());
            world.sleep(ms(20)).await;
        }
    };
    select(Box::pin(work), Box::pin(watch)).await.factor_first().0
}

async fn start_member(world: &Rc<World>) -> (Rc<Client>, Rc<Member>) {
    let client = start_holder(world).await;
    let member = client.join_group("job", Duration::ZERO).await.expect("there is room");
    client.open_a_share(&member).await;
    (client, member)
}

async fn put_empty(client: &Client, member: &Member, count: usize) -> Vec<ParcelRef> {
    let until = client.process.now() + HOUR;
    let seal = async |_| client.parcels.seal(member, &[], (&[], 0), until).await.expect("sealed");
    join_all((0..count).map(seal)).await
}

async fn require_list(client: &Client, member: &Member, count: usize) {
    let listed = client.list_group(member).await.map(|listing| listing.parcels.len());
    require(client.world(), listed == Ok(count), format!("{listed:?} of {count} are listed"));
}

/// Each list reads a table of 256 KiB. That takes 84 s in all, if the link is never idle.
async fn many_lists(world: &Rc<World>) {
    let (client, member) = start_member(world).await;
    put_empty(&client, &member, 3).await;
    let began = world.now();
    congested(&client, join_all((0..THREADS).map(|_| require_list(&client, &member, 3)))).await;
    let took = world.now() - began;
    require(world, took < ms(100_000), format!("the lists took {took:?}"));
}

/// Callers give up after a moment, and try again. What they have posted must still count.
async fn lists_that_are_given_up(world: &Rc<World>) {
    let (client, member) = start_member(world).await;
    let impatient = async |_| {
        for _ in 0..20 {
            let patience = world.sleep(us(100) + world.rng.up_to(ms(400)));
            select(Box::pin(client.list_group(&member)), Box::pin(patience)).await;
        }
    };
    congested(&client, join_all((0..THREADS).map(impatient))).await;
    congested(&client, require_list(&client, &member, 0)).await;
}

/// Large lists end one after another. The thread has much to do at the end of each.
async fn require_lists_in_turn(client: &Client, member: &Member, count: usize) {
    let (world, began) = (client.world(), client.world().now());
    let list = async |_| {
        require_list(client, member, count).await;
        world.now() - began
    };
    let mut took = congested(client, join_all((0..8).map(list))).await;
    took.sort_unstable();
    require(world, 2 * took[0] < took[7], format!("large lists ended after {took:?}"));
}

async fn many_frees(world: &Rc<World>) {
    let (client, member) = start_member(world).await;
    let parcels = put_empty(&client, &member, 16 * THREADS).await;
    require_lists_in_turn(&client, &member, parcels.len()).await;
    let until = client.process.now() + HOUR;
    let frees = parcels.chunks(16).map(|some| client.parcels.free(some, until));
    let outcomes = congested(&client, join_all(frees)).await;
    require(world, outcomes.iter().all(Result::is_ok), "a free failed".into());
    require_list(&client, &member, 0).await;
}

/// The lookups of joins must not keep the client from renewing the group that it has.
async fn many_joins(world: &Rc<World>) {
    let (client, member) = start_member(world).await;
    fleet::start_warden(world);
    put_empty(&client, &member, 1).await;
    let join = async |n| client.join_group(&format!("job {n}"), Duration::ZERO).await;
    let joins =
        select(Box::pin(join_all((0..THREADS).map(join))), Box::pin(world.sleep(ms(60_000))));
    let Either::Left((members, _)) = congested(&client, joins).await else {
        return require(world, false, "the joins keep each other from ending".into());
    };
    require(world, members.iter().all(Result::is_ok), "a join failed".into());
    require_list(&client, &member, 1).await;
}

/// Each close borrows a seat, whose commits are not paced.
async fn many_closes(world: &Rc<World>) {
    let (client, mut members) = (start_holder(world).await, Vec::new());
    for n in 0..100 {
        let member = client.join_group(&format!("job {n}"), HOUR).await.expect("there is room");
        for _ in 0..32 {
            let pages = client.grab_anywhere(4..=4, REFUSAL_LIMIT).await.expect("there are pages");
            let (len, until) = (4 * PAGE_SIZE as u64, client.process.now() + HOUR);
            client.parcels.seal(&member, &[], (&pages, len), until).await.expect("sealed");
        }
        members.push(member);
    }
    let closes = join_all(members.iter().map(|member| client.close_group(member)));
    let outcomes = congested(&client, closes).await;
    require(world, outcomes.iter().all(Result::is_ok), "a close failed".into());
}

/// Starts clients that each hold so many pages, and kills them.
pub(super) async fn kill_holders(world: &Rc<World>, clients: usize, pages: usize) {
    let hold = async |_| {
        let (client, mut held) = (Client::start(world, Policy::PLAIN), 0);
        while held < pages {
            let grabbed = client.grab_anywhere(1..=pages - held, REFUSAL_LIMIT).await;
            held += grabbed.map_or(0, |pages| pages.len());
        }
        client
    };
    for client in join_all((0..clients).map(hold)).await {
        inject(world, Kind::Crash, 0, &client.process);
    }
}

/// Waits until hardly a page is held.
pub(super) async fn require_recovery(world: &Rc<World>, limit: Duration) {
    let conn = at_once(Direct(world.env.clone()).server().open()).expect("it is formatted");
    let (began, pages) = (world.now(), u64::from(world.scenario.geometry.pages));
    let free = || at_once(keelring_protocol::admin::snapshot(&conn)).expect("direct").free;
    while free() + 4_096 < pages {
        require(world, world.now() < began + limit, format!("{} pages are free", free()));
        world.sleep(ms(1_000)).await;
    }
}

/// A lone warden on a narrow link reclaims eight large ledgers, beside an idle client on another.
async fn reclaiming_bystander(world: &Rc<World>) {
    fleet::start_warden(world).own_link.bytes_per_s.set(Some(NARROW));
    let bystander = start_holder(world).await;
    let work = async {
        kill_holders(world, 8, 400_000).await;
        require_recovery(world, ms(60_000)).await;
    };
    congested(&bystander, work).await;
}

/// Each warden's scans are prompt, so each expects the other to renew promptly.
async fn two_narrow_wardens(world: &Rc<World>) {
    for _ in 0..2 {
        fleet::start_warden(world).own_link.bytes_per_s.set(Some(NARROW));
    }
    kill_holders(world, 1, 600_000).await;
    require_recovery(world, ms(20_000)).await;
}

/// A link that has become long is not taken for a narrow one, on which 50 MiB would take minutes.
async fn lists_from_afar(world: &Rc<World>) {
    let (client, member) = start_member(world).await;
    slow_link(&client.process, ms(100), HOUR);
    let (began, list) = (world.now(), || require_list(&client, &member, 0));
    join_all((0..200).map(|_| list())).await;
    let took = world.now() - began;
    require(world, took < ms(15_000), format!("the lists took {took:?}"));
}
