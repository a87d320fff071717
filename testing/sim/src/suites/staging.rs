//! The steps that the scripts of several suites share.

use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::Policy;
use keelring_protocol::layout::{HolderWord, LeaseWord, SETTINGS_WORD, SeatState, SettingsWord};

use crate::actors::client::Client;
use crate::base::executor::ms;
use crate::checker::REFUSAL_LIMIT;
use crate::machines::process::Process;
use crate::world::World;
use crate::world::injection::{Injection, Kind};

pub(super) fn inject(world: &World, kind: Kind, millis: u64, victim: &Rc<Process>) {
    world.inject(Injection { kind, span: ms(millis) }, victim);
}

/// Starts a client that holds one page and does nothing.
pub(super) async fn start_holder(world: &Rc<World>) -> Rc<Client> {
    let client = Client::start(world, Policy::PLAIN);
    while client.grab(1, REFUSAL_LIMIT).await.is_err() {
        world.sleep(ms(10)).await;
    }
    // The worker has its page before the ledger has.
    let (id, until) = (client.process.id(), world.now() + REFUSAL_LIMIT);
    let is_its = |seat| HolderWord(world.node.word(world.node.layout.holder(seat))).names(id);
    let has_ledger = || lease_words(world).any(|(seat, word)| word.log_tail != 0 && is_its(seat));
    while !has_ledger() && world.now() < until {
        world.sleep(world.scenario.latency).await;
    }
    client
}

fn lease_words(world: &World) -> impl Iterator<Item = (u16, LeaseWord)> {
    let layout = &world.node.layout;
    let word = |seat| (seat, LeaseWord::from_word(world.node.word(layout.lease_word(seat))));
    (0..layout.geometry.seats as u16).map(word)
}

pub(super) fn count_seats(world: &World, state: SeatState) -> usize {
    lease_words(world).filter(|(_, word)| word.state == state).count()
}

/// Starts a holder, and finds out which seat it has.
pub(super) async fn start_seated_holder(world: &Rc<World>) -> (Rc<Client>, u16) {
    let free: Vec<_> = lease_words(world).filter(|at| at.1.state == SeatState::Free).collect();
    let client = start_holder(world).await;
    let is_taken = |at: &(u16, _)| lease_words(world).all(|now| now != *at);
    (client, free.into_iter().find(is_taken).expect("it has joined").0)
}

/// Keeps asking for one page, which must come within `limit`.
pub(super) async fn ask(client: &Client, limit: Duration) {
    let (world, until) = (client.world(), client.world().now() + limit);
    while client.grab(1, ms(5)).await.is_err() {
        if world.now() > until {
            return world.fail("starved", format!("{} got no page in {limit:?}", client.process));
        }
        world.sleep(ms(5)).await;
    }
}

pub(super) fn skip_every_batch(world: &World) {
    let node = &world.node;
    for lane in 0..world.scenario.geometry.lanes {
        node.set_word(node.layout.head(lane), node.word(node.layout.tail(lane)));
    }
}

/// Gives a server the settings that it has in this copy of its memory.
pub(super) fn restore_settings(world: &World, copy: &[u8]) {
    let layout = world.node.layout;
    let buffers = layout.settings(0) as usize..layout.settings(SettingsWord::BUFFERS - 1) as usize;
    let word = SETTINGS_WORD as usize;
    for bytes in [word..word + 8, buffers.start..buffers.end + SettingsWord::BUFFER_LEN] {
        world.node.memory.borrow_mut()[bytes.clone()].copy_from_slice(&copy[bytes]);
    }
}
