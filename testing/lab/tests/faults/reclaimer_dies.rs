//! A client dies, and so does its reclaimer, at each step of the reclaim.

use std::sync::{Arc, OnceLock};

use keelring_harness::await_wardens;
use keelring_lab::Cluster;
use keelring_lab::workload::PoolSpec;
use keelring_protocol::layout::SeatState::{self, Fenced, Reclaiming};

use crate::commands::{KEELRING, eventually};
use crate::fixture::*;

/// The reclaimer dies behind `step`, which leaves the seat in `state` and may leave claims.
fn reclaimer_dies(step: &str, state: SeatState, has_claims: bool) {
    const HELD: usize = 4 * BATCH;
    let spec = PoolSpec { wardens: 3, ..spec(1) };
    let cluster = Cluster::blank(KEELRING.as_ref(), &spec, 1).unwrap();
    let mut reclaimer = ScriptedClient::start(&cluster, Order::Watch);
    reclaimer.ask(Failpoint::kill(Moment::After, step)).unwrap();
    // Two more wardens watch from the start, but let the doomed one go first.
    let reclaimer_is_dead = Arc::new(OnceLock::new());
    let turn = reclaimer_is_dead.clone();
    let intercept =
        interceptor(move |_, steps| _ = steps.contains(&"adopt.fence").then(|| turn.wait()));
    let _heirs = [(); 2].map(|()| instrumented_warden(&cluster, intercept.clone()));
    let release = Release(&reclaimer_is_dead);
    cluster.format_all().unwrap();
    await_wardens(cluster.pool(), 3).unwrap();

    let (mut holder, _) = ScriptedClient::holding(&cluster, HELD);
    let remote_state = RemoteState::of(&cluster);
    let seat = remote_state
        .lease_words()
        .iter()
        .position(|lease_word| lease_word.state == SeatState::Live)
        .unwrap();

    holder.process.kill();
    let died = holder.await_death();
    reclaimer.await_death();
    assert_eq!(
        (remote_state.lease_words()[seat].state, !remote_state.claims().is_empty()),
        (state, has_claims),
        "the failpoint missed"
    );
    drop(release);

    let client = bystander(cluster.pool());
    let pages = gather(&client, PAGES);
    assert!(died.elapsed() < RECOVERY, "the pages came back after {:?}", died.elapsed());
    assert_eq!(ids(&pages).len(), PAGES);
    eventually(|| (remote_state.lease_words()[seat].state == SeatState::Quarantined).then_some(()));
    assert_sound(&cluster);
}

/// Lets the other wardens go on, also if the test fails: they could not be stopped otherwise.
struct Release<'a>(&'a OnceLock<()>);

impl Drop for Release<'_> {
    fn drop(&mut self) {
        self.0.get_or_init(|| ());
    }
}

#[test]
fn after_its_fence() {
    reclaimer_dies("adopt.fence", Fenced, false);
}

#[test]
fn after_closing_the_old_generation() {
    reclaimer_dies("adopt.close", Reclaiming, false);
}

#[test]
fn with_slots_claimed_for_the_pages() {
    reclaimer_dies("give.claim", Reclaiming, true);
}

#[test]
fn with_the_pages_given_and_not_published() {
    reclaimer_dies("give.commit", Reclaiming, true);
}

#[test]
fn before_it_leaves_the_seat() {
    reclaimer_dies("vacate", Reclaiming, false);
}
