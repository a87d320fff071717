//! A node lacks a parcel of another format. That format may be an earlier one, or its successor's.

use std::cell::Cell;
use std::rc::Rc;

use keelring_protocol::Runtime;
use keelring_protocol::admin::Operator;
use keelring_protocol::client::cache::Handle;
use keelring_protocol::client::parcels::{Failure, Manifest, ParcelError, ParcelRef};
use keelring_protocol::layout::{CaughtUpWord, PAGE_SIZE};

use super::{
    Client, FOR_GOOD, NOTICE, PATIENCE, Policy, Rng, Tapped, World, address, begin_a_pool, format,
    lifecycle, memory, ms, operator, pause, remove, restart_blank, scenario, serve, silence,
    start_client, until_done, wardens,
};
use crate::actors::shipper::Shipper;
use crate::checker::REFUSAL_LIMIT;
use crate::suites::staging::restore_settings;

const GONE: Option<Failure> = Some(Failure::Parcel(ParcelError::Gone));

scene!("histories/successor-beside-a-reservation", 0..8, |seed, traced| {
    let mut scenario = scenario(seed, &Rng::new(seed));
    scenario.geometry.parcel_slots = 24;
    World::run_pool(vec![scenario; 3], traced, async move |pool| {
        begin_a_pool(pool).await;
        match seed % 2 {
            0 => ask_beside_a_reservation(pool).await,
            _ => ask_for_a_reserved_number(pool).await,
        }
    })
});

pub(super) async fn run(pool: &[Rc<World>], script: u64) {
    match script {
        0 | 1 => ask_a_paused_predecessor(pool, script == 1).await,
        2 => follow_a_link_to_a_predecessor(pool).await,
        _ => ask_for_earlier_formats(pool).await,
    }
}

/// A new client seals a parcel with one page on each of these servers. The first has the root.
pub(super) async fn seal_on(pool: &[Rc<World>], servers: &[usize]) -> ParcelRef {
    seal_by(&start_client(pool).await, pool, servers).await
}

async fn seal_by(facets: &[Rc<Client>], pool: &[Rc<World>], servers: &[usize]) -> ParcelRef {
    let (client, mut held) = (&facets[0], Vec::new());
    let member = client.join_group("job", ms(600_000)).await.expect("there is room");
    let mut pages = Vec::new();
    for &server in servers {
        while !held.iter().any(|page: &Handle| page.server().get() == server) {
            held.extend(client.grab_anywhere(1..=1, REFUSAL_LIMIT).await.unwrap_or_default());
            pool[0].sleep(ms(10)).await;
        }
        let at = held.iter().position(|page| page.server().get() == server);
        pages.push(held.swap_remove(at.expect("it was just grabbed")));
    }
    client.give_back_anywhere(&held);
    pages.iter().for_each(|page| facets[page.server()].offer(*page));
    let (len, until) = ((pages.len() * PAGE_SIZE) as u64, client.process.now() + PATIENCE);
    let parcel = client.parcels.seal(&member, b"", (&pages, len), until).await;
    client.close();
    pool[0].sleep(NOTICE).await;
    parcel.expect("there is room")
}

/// Removes server 2 by force, and gives its number to a blank node.
async fn replace(pool: &[Rc<World>]) {
    let world = &pool[2];
    silence(world);
    remove(pool, 2).await;
    world.executor.sleep_until(world.node.away.until()).await;
    restart_blank(world, ms(0));
    let (address, format) = (address(world), lifecycle::shape(world));
    until_done(pool, async move |it: &Operator| it.add(&address, &format).await).await;
}

/// Brings back the earlier node of server 2 as if it had only been paused, so that it has no doubts.
fn resume(pool: &[Rc<World>], earlier: Vec<u8>) {
    serve(&pool[2], earlier, 2);
    wardens::kill(&pool[2], FOR_GOOD);
    let node = &pool[2].node;
    node.set_word(node.layout.caught_up(), CaughtUpWord::new(node.incarnation.get(), ms(0)).0);
}

async fn start_reader(pool: &[Rc<World>]) -> Shipper {
    let reader = Shipper(Client::start_on(pool, Policy::PLAIN));
    pool[0].sleep(PATIENCE).await;
    reader
}

/// Says whether a read, and whether a free, finds the parcel gone.
async fn finds_gone(reader: &Shipper, parcel: ParcelRef) -> [bool; 2] {
    let client = &reader.0[0];
    let read = Manifest::load(reader, parcel).await;
    let free = client.parcels.free(&[parcel], client.process.now() + PATIENCE).await;
    [read.err() == GONE, free.is_ok()]
}

async fn ask_a_paused_predecessor(pool: &[Rc<World>], is_drained: bool) {
    if is_drained {
        until_done(pool, async |it: &Operator| it.drain(2).await).await;
    }
    let earlier = memory(&pool[2]);
    replace(pool).await;
    let parcel = seal_on(pool, &[2]).await;
    pool[..2].iter().for_each(|world| pause(world));
    resume(pool, earlier);
    if finds_gone(&start_reader(pool).await, parcel).await.contains(&true) {
        pool[2].fail("parcel_gone", "a removed node speaks for its successor's parcel".into());
    }
}

/// Replaces server 1. The `paused` servers hear only of its reservation. Gives the memories of servers 0 and 2 of that time.
async fn add_unheard(pool: &[Rc<World>], paused: &'static [usize]) -> [Vec<u8>; 2] {
    remove(pool, 1).await;
    restart_blank(&pool[1], ms(0));
    let (address, shape, worlds) = (address(&pool[1]), lifecycle::shape(&pool[1]), pool.to_vec());
    let add = async move |it: &Operator| {
        let earlier = Cell::default();
        // The command reserves the number, and then adds the server.
        let wardens = &Tapped::at_commit(it.wardens, 2, async {
            paused.iter().for_each(|&server| pause(&worlds[server]));
            earlier.set([0, 2].map(|server| memory(&worlds[server])));
        });
        Operator { wardens, ..*it }.add(&address, &shape).await.map(|_| earlier.take())
    };
    operator::start(pool, add).outcome().await.expect("the number is reserved")
}

/// Only server 1 knows that it has joined, and it falls silent.
async fn ask_for_a_reserved_number(pool: &[Rc<World>]) {
    // A first seal needs half of the servers, so the script takes their news away afterwards.
    let earlier = add_unheard(pool, &[]).await;
    let parcel = seal_on(pool, &[1]).await;
    wardens::kill(&pool[1], FOR_GOOD);
    pool[1].sleep(NOTICE).await;
    [0, 2].into_iter().zip(earlier).for_each(|(at, copy)| restore_settings(&pool[at], &copy));
    expect_no_denial(pool, parcel).await;
}

/// Only server 1 hears that server 2 has moved to another machine. So all the servers that the old machine lists
/// can answer, and none knows of the move.
async fn ask_beside_a_reservation(pool: &[Rc<World>]) {
    let [_, earlier] = add_unheard(pool, &[0]).await;
    restart_blank(&pool[2], ms(0));
    until_done(pool, format(&pool[2], false)).await;
    let parcel = seal_by(&Client::start_on(pool, Policy::PLAIN), pool, &[2]).await;
    resume(pool, earlier);
    expect_no_denial(pool, parcel).await;
}

/// Asks for a parcel once the paused servers are back, and server 1 is paused in turn.
async fn expect_no_denial(pool: &[Rc<World>], parcel: ParcelRef) {
    pool[1].node.away.begin(pool[1].now(), ms(100_000));
    pool[0].executor.sleep_until(pool[0].node.away.until()).await;
    if finds_gone(&start_reader(pool).await, parcel).await.contains(&true) {
        pool[2].fail("parcel_gone", "servers that have missed an addition deny a parcel".into());
    }
}

/// The reader finds the root on server 0 before it has read that server's new settings. The script
/// arranges that by hiding those settings until the read begins.
async fn follow_a_link_to_a_predecessor(pool: &[Rc<World>]) {
    let (earlier, before) = (memory(&pool[2]), memory(&pool[0]));
    replace(pool).await;
    let parcel = seal_on(pool, &[0, 2]).await;
    let after = memory(&pool[0]);
    restore_settings(&pool[0], &before);
    pause(&pool[1]);
    resume(pool, earlier);
    let reader = start_reader(pool).await;
    restore_settings(&pool[0], &after);
    // A reader that takes a part for missing asks the wardens, who are dead here. Living ones would confirm it.
    if let GONE | Some(Failure::Wardens(_)) = Manifest::load(&reader, parcel).await.err() {
        pool[2].fail("parcel_gone", "a removed node speaks for its successor's part".into());
    }
}

/// Server 2 loses its memory twice. It then needs no other server to say which parcels are gone.
async fn ask_for_earlier_formats(pool: &[Rc<World>]) {
    let mut parcels = Vec::new();
    for _ in 0..2 {
        parcels.push(seal_on(pool, &[2]).await);
        restart_blank(&pool[2], ms(0));
        until_done(pool, format(&pool[2], false)).await;
    }
    let (freed, reader) = (seal_on(pool, &[2]).await, start_reader(pool).await);
    finds_gone(&reader, freed).await;
    pool[..2].iter().for_each(|world| pause(world));
    for parcel in parcels.into_iter().chain([freed]) {
        if finds_gone(&reader, parcel).await.contains(&false) {
            pool[2].fail("stuck", "an outage elsewhere hides that a parcel is gone".into());
        }
    }
}
