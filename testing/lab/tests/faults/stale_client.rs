//! A client wakes with a view of its seat that is long out of date. That client must be told that
//! its pages are gone, and everybody else must keep theirs.

use keelring_protocol::layout::{LeaseWord, SeatState};

use crate::commands::{eventually, governed};
use crate::fixture::*;

/// While the client is frozen, its seat goes on by so many CASes, which end in `later`.
fn wakes_after(cases: u64, later: impl Fn(LeaseWord) -> LeaseWord) {
    let mut cluster = governed(&spec(1));
    let state = RemoteState::of(&cluster);
    let (mut stale, _) = ScriptedClient::holding(&cluster, BATCH);
    let seat = state.lease_words().iter().position(|word| word.state == SeatState::Live).unwrap();
    let (mut bystander, held) = ScriptedClient::holding(&cluster, BATCH);
    stale.process.pause();
    stale.await_freeze();
    // No verb of the frozen client survives the restart.
    cluster.restart(0).unwrap();

    let address = state.layout.sequence(seat as u16);
    let sequence = u64::from_le_bytes(state.read(address, 8).try_into().unwrap());
    state.write(address, &sequence.wrapping_add(cases).to_le_bytes());
    let word = later(state.lease_words()[seat]).word();
    state.write(state.layout.lease_word(seat as u16), &word.to_le_bytes());
    stale.process.resume();

    assert_eq!(eventually(|| stale.insist(Order::Verify).err()), Refusal::LeaseLost);
    assert_eq!(bystander.insist(Order::Verify).as_ref(), Ok(&held));
    assert_eq!(gather(&crate::fixture::bystander(cluster.pool()), BATCH).len(), BATCH);
}

#[test]
fn its_generation_has_wrapped() {
    wakes_after(80_000, |word| LeaseWord {
        generation: word.generation.wrapping_add(40_000),
        ..word
    });
}

/// The heartbeat counts half seconds, so a client that was frozen for a second may itself propose
/// the word that three renewals give. The client then rightly takes that word for its own. No
/// freeze in this test is long enough to explain a thousand renewals. The simulator, which controls
/// the time, also tries two.
#[test]
fn it_was_restored_from_a_snapshot() {
    wakes_after(1_000, |word| (0..1_000).fold(word, |word, _| word.renewed()));
}
