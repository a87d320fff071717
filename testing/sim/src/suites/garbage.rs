//! Fuzzing of everything that decodes remote memory: a fleet and an operator work on while bytes
//! of the server's memory are overwritten.
//!
//! Where checksums guard the bytes, no page may reach two clients, and a repair must make the pool
//! whole. Packed words have no checksum, and a forger can mend one, so then all that must hold is
//! that nothing panics or spins, no verb leaves the region, and every page id exists.

use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{Either, select};
use keelring_protocol::admin;
use keelring_protocol::layout::{FORMAT_WORD, HEADER_LEN, Header, Layout, LeaseWord, OwnerTag};

use super::storms;
use crate::Outcome;
use crate::actors::fleet;
use crate::base::executor::ms;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::base::trace::trace;
use crate::fabric;
use crate::run::lifecycle;
use crate::world::World;
use crate::world::injection::{Injection, Kind};

/// The bytes of a fuzzer's input that describe one corruption.
const SCRIBBLE_LEN: usize = 12;

/// The most corruptions in one run.
const SCRIBBLES_MAX: usize = 16;

/// The seeds of [`cramped_repair`].
pub(super) const CRAMPED_REPAIRS: Range<u64> = 2_000..2_002;

/// Runs a fuzzer's input: one byte chooses the pool, and each further twelve a corruption.
///
/// # Panics
///
/// If a promise is broken.
pub fn fuzz(input: &[u8]) {
    if let Some(violation) = run_input(input.to_vec(), false).violation {
        panic!("{violation}");
    }
}

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    if CRAMPED_REPAIRS.contains(&seed) {
        let calm = Scenario::calm(seed, 16_384, 8, 1, 4);
        let scenario = Scenario { checked: false, clients: 0, wardens: 0, ..calm };
        let room = if seed == CRAMPED_REPAIRS.start { 24 << 10 } else { 0 };
        return World::run(scenario, traced, async move |world| cramped_repair(world, room).await);
    }
    let rng = Rng::new(seed);
    let len = 1 + SCRIBBLE_LEN * rng.within(1..=SCRIBBLES_MAX);
    // Small changes and extreme values get further than uniform ones.
    let scribbles = (1..len).map(|at| match at % SCRIBBLE_LEN {
        1..=4 => rng.below(256) as u8,
        _ => rng.pick(&[0, 0, 1, 0xff, rng.below(256) as u8]),
    });
    run_input(std::iter::once(seed as u8).chain(scribbles).collect(), traced)
}

fn run_input(input: Vec<u8>, traced: bool) -> Outcome {
    let shape = input.first().map_or(0, |&byte| u64::from(byte));
    let guarded = shape.is_multiple_of(4);
    let mut scenario = Scenario { checked: guarded, ..storms::scenario(shape, &Rng::new(shape)) };
    // Each corruption may cost a seat, and the repair needs one.
    scenario.geometry.seats += if guarded { 4 } else { 0 };
    World::run(scenario, traced, async move |world| {
        world.checker(|checker| checker.expect_corruption());
        if guarded {
            lifecycle::supervise(world);
        }
        fleet::replenish(world, 100);
        world.sleep(ms(700)).await;
        let scribbles = input.get(1..).unwrap_or_default().as_chunks::<SCRIBBLE_LEN>().0;
        for (round, scribble) in scribbles.iter().take(SCRIBBLES_MAX).enumerate() {
            world.sleep(ms(40)).await;
            // A ledger is read only once its holder is dead.
            if let Some(client) = world.clients().first().filter(|_| round % 4 == 0) {
                world.inject(Injection { kind: Kind::Crash, span: ms(0) }, &client.process);
                fleet::start_client(world);
            }
            corrupt(world, scribble, guarded);
        }
        if guarded { lifecycle::conclude(world).await } else { operate(world).await }
    })
}

/// Every batch is damaged, and only `room` bytes of the ledgers' space are free. The repair must
/// succeed although one ledger could not list all those pages. With no room at all, it must say so.
async fn cramped_repair(world: &Rc<World>, room: u32) {
    let layout = world.node.layout;
    {
        let (mut memory, owner) =
            (world.node.memory.borrow_mut(), OwnerTag { seat: 3, generation: 9 });
        memory[layout.body(0) as usize..layout.body(layout.slots()) as usize].fill(0);
        for segment in room / layout.geometry.segment_len..layout.segments {
            let at = layout.owner(segment) as usize;
            memory[at..at + 8].copy_from_slice(&owner.to_owner().to_le_bytes());
        }
    }
    let commands = async {
        let conn = fabric::server(world, &world.new_operator()).open().await?;
        admin::repair(&conn).await?;
        admin::audit(&conn, &mut |_, _| {}).await
    };
    match select(pin!(commands), pin!(world.sleep(ms(60_000)))).await {
        Either::Left((Ok(audit), _)) if audit.free == 16_384 && room > 0 => {}
        Either::Left((Err(why), _)) if why.to_string().contains("no room") && room == 0 => {}
        Either::Left((other, _)) => world.fail("unsound", format!("after a repair: {other:?}")),
        Either::Right(_) => world.fail("hung", "a repair has not ended in a minute".into()),
    }
}

/// Lets the dead be reclaimed, and then runs the operator's commands. They may fail or wait.
async fn operate(world: &Rc<World>) {
    world.sleep(ms(1_000)).await;
    world.workers_stopped.set(true);
    world.sleep(world.scenario.geometry.lease).await;
    world.clients().iter().for_each(|client| world.close(client));
    world.sleep(ms(100)).await;
    let commands = async {
        let conn = fabric::server(world, &world.new_operator()).open().await?;
        admin::snapshot(&conn).await?;
        admin::audit(&conn, &mut |_, _| {}).await?;
        admin::repair(&conn).await
    };
    select(pin!(commands), pin!(world.sleep(ms(500)))).await;
}

/// One byte chooses a part of the memory, three a place in it, and eight are XORed in there.
fn corrupt(world: &Rc<World>, scribble: &[u8; SCRIBBLE_LEN], guarded: bool) {
    let [part, which, low, high, noise @ ..] = *scribble;
    let (layout, place) = (&world.node.layout, usize::from(u16::from_le_bytes([low, high])));
    let seat = u16::from(which) % layout.geometry.seats as u16;
    let log_tail = LeaseWord::from_word(world.node.word(layout.lease_word(seat))).log_tail;
    let record = layout.segment(0) + 64 * u64::from(log_tail.saturating_sub(1));
    let record = record.min(layout.segment(layout.segments - 1)) as usize;
    let body = layout.body(u32::from(which) % layout.slots()) as usize;
    let word = |first: u64, end: u64| first as usize + 8 * place % (end - first) as usize;
    let among_infos = word(layout.client_info(0), layout.slot(0));
    let serials = layout.write_serials(0)..layout.write_serials(layout.geometry.seats as u16);
    if guarded && part % 4 == 3 && serials.contains(&(among_infos as u64)) {
        world.checker(|checker| checker.expect_damaged_serials());
    }

    let mut memory = world.node.memory.borrow_mut();
    let field = |at: usize| u32::from_le_bytes(*memory[at..].first_chunk().expect("in range"));
    let record_end = record + (16 + field(record + 8) as usize).min(256);
    let body_end = body + (8 + 4 * field(body + 4) as usize).min(layout.body_len());
    let mut xor =
        |at: usize| memory[at..].iter_mut().zip(noise).for_each(|(byte, bits)| *byte ^= bits);
    match part % if guarded { 4 } else { 12 } {
        0 => xor(word(layout.body(0), layout.body(layout.slots()))),
        1 => xor(word(layout.segment(0), layout.segment(layout.segments))),
        2 => xor(record + place % 56),
        3 => xor(among_infos),
        4 => xor(word(FORMAT_WORD + 8, layout.head(layout.geometry.lanes))),
        5 => xor(layout.lease_word(seat) as usize),
        6 => xor(word(layout.slot(0), layout.owner(0))),
        7 => xor(word(layout.owner(0), layout.body(0))),
        8 => forge(&mut memory, body, body + 4..body_end, place, noise),
        9 | 10 => forge(&mut memory, record, record + 4..record_end, place, noise),
        _ => {
            // Nobody reads a header twice, so a copy is as good.
            let mut header = memory[..HEADER_LEN].to_vec();
            forge(&mut header, HEADER_LEN - 4, 0..HEADER_LEN - 4, place % 64, noise);
            let _ = Header::decode(&header).map(|header| Layout::new(header.geometry, 0).slots());
        }
    }
    drop(memory);
    trace!(world, "server", "*** is corrupted by {scribble:?}");
    world.node.changed.set(true);
    world.checker(|checker| checker.stepped(&world.env, None));
}

/// Changes bytes under a checksum, and mends it. A CRC is linear, so its context does not matter.
fn forge(memory: &mut [u8], sum_at: usize, covered: Range<usize>, place: usize, noise: [u8; 8]) {
    let before = crc32fast::hash(&memory[covered.clone()]);
    let bytes = memory[covered.clone()].iter_mut().skip(place % covered.len());
    bytes.zip(noise).take(1 + place / 256 % 8).for_each(|(byte, bits)| *byte ^= bits);
    let change = before ^ crc32fast::hash(&memory[covered]);
    memory[sum_at..].iter_mut().zip(change.to_le_bytes()).for_each(|(byte, bits)| *byte ^= bits);
}
