//! Servers that have heard only the first half of a command, or have forgotten something, mislead nobody.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::select;
use keelring_protocol::Server;
use keelring_protocol::admin::{Format, Operator};
use keelring_protocol::settings::{Limit, Settings};
use keelring_protocol::{Policy, run_warden};

use super::successors::seal_on;
use super::{
    Client, HeldUp, NOTICE, PATIENCE, World, address, expect_failure, expect_no_seat, format,
    format_all, lifecycle, memory, ms, operator, pause, power_cycle, read, remove, restart_blank,
    serve, silence, start_client, until_done,
};
use crate::fabric;
use crate::run::faults::restore_machine;

pub(super) async fn run(pool: &[Rc<World>], script: u64) {
    let has_warden = script % 2 == 1;
    match script {
        0 | 1 => use_an_untold_format(pool, has_warden, 1).await,
        2 | 3 => miss_the_end_of_an_addition(pool, has_warden).await,
        4 => undrain_beside_a_hidden_removal(pool).await,
        5 => add_beside_an_unheard_of_server(pool).await,
        6 => remove_a_restored_server(pool).await,
        _ => set_limits_beside_a_hidden_one(pool).await,
    }
}

/// Does what a warden does when it meets a node that has not caught up.
async fn catch_up(pool: &[Rc<World>], server: usize) {
    let address = address(&pool[server]);
    let catch_up = async move |it: &Operator| it.catch_up(server, &address).await;
    _ = operator::start(pool, catch_up).outcome().await;
}

/// So many formats of server 2 are killed before they have told the others. A client uses the new region,
/// and the node is then started on the earlier one.
pub(super) async fn use_an_untold_format(pool: &[Rc<World>], has_warden: bool, formats: usize) {
    let (world, earlier) = (&pool[2], memory(&pool[2]));
    restart_blank(world, ms(0));
    let format_id = |world: &World| world.node.header().ok().map(|header| header.format_id);
    for _ in 0..formats {
        let (format, formatted, before) = (format(world, false), world.clone(), format_id(world));
        let command = operator::start(pool, async move |it: &Operator| {
            let dial = |server, address: &str| match (it.dial)(server, address) {
                node if format_id(&formatted).is_none_or(|id| Some(id) == before) => node,
                node => {
                    let fabric = Box::new(HeldUp { fabric: node.fabric, resume: Rc::default() });
                    Server { fabric, ..node }
                }
            };
            format(&Operator { dial: &dial, ..*it }).await
        });
        world.sleep(PATIENCE).await;
        assert!(command.kill().is_none(), "the command is held up");
    }
    if has_warden {
        catch_up(pool, 2).await;
    }
    start_client(pool).await[0].close();
    world.sleep(NOTICE).await;
    serve(world, earlier, 2);
    expect_no_seat(pool, 2).await;
}

/// Servers 1 to 3 fall silent when they have reserved the number 4, and server 3 is then removed by force.
/// Servers 1 and 2 are a majority of the others that they list, but only half of the real ones.
async fn miss_the_end_of_an_addition(pool: &[Rc<World>], has_warden: bool) {
    remove(pool, 4).await;
    restart_blank(&pool[4], ms(0));
    let (address, shape, worlds) = (address(&pool[4]), lifecycle::shape(&pool[4]), pool.to_vec());
    let add = async move |it: &Operator| {
        // Server 0 is read, is asked for its groups, stores the reservation, and then lists the new server.
        let dials = Cell::new(0);
        let dial = |server, address: &str| {
            if server == 0 && dials.replace(dials.get() + 1) == 3 {
                worlds[1..3].iter().for_each(|world| pause(world));
                silence(&worlds[3]);
            }
            (it.dial)(server, address)
        };
        Operator { dial: &dial, ..*it }.add(&address, &shape).await
    };
    operator::start(pool, add).outcome().await.expect("the number is reserved everywhere");
    for server in 1..3 {
        until_done(pool, async move |it: &Operator| it.drain(server).await).await;
    }
    remove(pool, 3).await;
    pool[0].executor.sleep_until(pool[3].node.away.until()).await;
    [0, 4].iter().for_each(|&server| pause(&pool[server]));
    if has_warden {
        catch_up(pool, 3).await;
    }
    expect_no_seat(pool, 3).await;
}

/// A forced removal is killed when only server 0 has it. Server 2 must not lend while server 0 is
/// paused or on an empty disk, since its pages would be lost afterwards.
async fn undrain_beside_a_hidden_removal(pool: &[Rc<World>]) {
    until_done(pool, async |it: &Operator| it.drain(2).await).await;
    let unaware = memory(&pool[1]);
    silence(&pool[2]);
    remove(pool, 2).await;
    pool[0].executor.sleep_until(pool[2].node.away.until()).await;
    pool[1].node.memory.replace(unaware);
    pause(&pool[0]);
    let (address, shape) = (address(&pool[2]), lifecycle::shape(&pool[2]));
    let add = move |force| {
        let (address, format) = (address.clone(), Format { force, ..shape });
        async move |it: &Operator| it.add(&address, &format).await
    };
    expect_failure(pool, add(false)).await;
    if read(pool).await.settings.server_state(2) != super::ServerState::Draining {
        pool[2].fail("guessed", "a drain is called off beside a silent server".into());
    }
    serve(&pool[0], vec![0; memory(&pool[0]).len()], 1);
    pool[0].executor.sleep_until(pool[0].node.away.until()).await;
    expect_failure(pool, add(false)).await;
    if read(pool).await.settings.server_state(2) != super::ServerState::Draining {
        pool[2].fail("guessed", "a drain is called off beside a blank region".into());
    }
    // An operator who knows that server 0 is gone for good has a way out.
    pause(&pool[0]);
    until_done(pool, add(true)).await;
}

/// Server 0 alone has a removal of server 2, and is formatted on another region. The drain is called off,
/// and server 0 then starts on its old region. A command, a warden or a new client reads that region first.
pub(super) async fn bring_a_removal_back(pool: &[Rc<World>], reader: u64) {
    until_done(pool, async |it: &Operator| it.drain(2).await).await;
    let unaware = memory(&pool[1]);
    silence(&pool[2]);
    remove(pool, 2).await;
    pool[0].executor.sleep_until(pool[2].node.away.until()).await;
    pool[1].node.memory.replace(unaware);
    let earlier = memory(&pool[0]);
    serve(&pool[0], vec![0; earlier.len()], 1);
    until_done(pool, format(&pool[0], false)).await;
    let (address, shape) = (address(&pool[2]), lifecycle::shape(&pool[2]));
    until_done(pool, async move |it: &Operator| it.add(&address, &shape).await).await;
    catch_up(pool, 2).await;
    serve(&pool[0], earlier, 2);
    match reader {
        0 => _ = until_done(pool, async |it: &Operator| it.set_limit("*", None).await).await,
        1 => {
            let known = Rc::new(RefCell::new(Settings::default()));
            for world in pool {
                let (process, known) = (world.new_operator(), known.clone());
                let server = fabric::server(world, &process);
                let exchange = move |copy: &Settings| {
                    known.borrow_mut().merge(copy);
                    known.borrow().clone()
                };
                let warden =
                    async move { match run_warden(&server, |_| None, exchange, |_| {}).await {} };
                select(pin!(warden), pin!(world.sleep(ms(1_000)))).await;
            }
        }
        // These commands hear only that region. The other servers are back in time to be told.
        3.. => {
            pool[1..].iter().for_each(|world| world.node.away.begin(world.now(), ms(1_500)));
            let format = format(&pool[0], false);
            let command = async move |it: &Operator| match reader {
                3 => it.remove(2, true).await,
                _ => format(it).await,
            };
            _ = operator::start(pool, command).outcome().await;
            pool[0].sleep(PATIENCE).await;
        }
        _ => {
            pool[1..].iter().for_each(|world| pause(world));
            let client = Client::start_on(pool, Policy::PLAIN);
            pool[0].executor.sleep_until(pool[2].node.away.until()).await;
            pool[0].sleep(PATIENCE).await;
            if client[2].opened_at.get().is_none() {
                pool[2]
                    .fail("parcel_gone", "a client takes a server that lends for removed".into());
            }
        }
    }
    if read(pool).await.settings.server_state(2) != super::ServerState::Active {
        pool[2].fail("parcel_gone", "a replaced region has brought a removal back".into());
    }
}

/// The pool is founded from a file that has only server 0. Server 1 of the latest file is only paused,
/// and a new node must not get its number.
async fn add_beside_an_unheard_of_server(pool: &[Rc<World>]) {
    power_cycle(&pool[..1]);
    power_cycle(&pool[2..]);
    format_all(&pool[..1], false).await;
    pause(&pool[1]);
    let (address, shape) =
        (address(&pool[2]), Format { force: true, ..lifecycle::shape(&pool[2]) });
    let add = async move |it: &Operator| {
        Operator { file: &it.file[..2], ..*it }.add(&address, &shape).await
    };
    let now = operator::start(pool, add).outcome().await.expect("the node is blank");
    if now.settings.has_heard_of(1) {
        pool[1].fail("parcel_gone", "a new node has got a healthy server's number".into());
    }
}

/// The restored server looks empty. Its orderly removal would hide that a parcel is lost.
async fn remove_a_restored_server(pool: &[Rc<World>]) {
    let copy = memory(&pool[2]);
    seal_on(pool, &[2]).await;
    restore_machine(&pool[2], copy);
    until_done(pool, async |it: &Operator| it.drain(2).await).await;
    expect_failure(pool, async |it: &Operator| it.remove(2, false).await).await;
    until_done(pool, async |it: &Operator| it.remove(2, true).await).await;
}

/// Only server 2 has a limit, and is paused while others are set. They must not make it pass for unset.
async fn set_limits_beside_a_hidden_one(pool: &[Rc<World>]) {
    let set = |name| async move |it: &Operator| it.set_limit(name, Some(Limit::Pages(5))).await;
    pool[..2].iter().for_each(|world| pause(world));
    expect_failure(pool, set("lonely")).await;
    pool[0].executor.sleep_until(pool[0].node.away.until()).await;
    pause(&pool[2]);
    for name in ["first", "second"] {
        until_done(pool, set(name)).await;
    }
    pool[0].executor.sleep_until(pool[2].node.away.until()).await;
    if read(pool).await.settings.limit_of("lonely").is_none() {
        pool[2].fail("over_limit", "a limit is lost that one server has kept".into());
    }
}
