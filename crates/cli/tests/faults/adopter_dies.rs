//! A client dies, and so does its adopter, at each step of the adoption.

use std::sync::{Arc, OnceLock};

use keelring::{Options, Warden};
use keelring_protocol::layout::SeatState::{self, Adopted, Settling};

use crate::commands::{cluster, eventually};
use crate::rig::*;

/// The adopter dies behind `step`, which leaves the seat in `state` and may leave claims.
fn adopter_dies(step: &str, state: SeatState, has_claims: bool) {
    const HELD: usize = 4 * BATCH;
    let cluster = cluster(&spec(1));
    let (mut holder, _) = Puppet::holding(&cluster, HELD);
    let books = Books::of(&cluster);
    let seat = books.roots().iter().position(|root| root.state == SeatState::Live).unwrap();

    let mut adopter = Puppet::start(&cluster, Order::Watch);
    adopter.ask(Trap::kill(Moment::After, step)).unwrap();
    // A second warden watches from the start, but lets the doomed one go first.
    let adopter_is_dead = Arc::new(OnceLock::new());
    let turn = adopter_is_dead.clone();
    let intercept = tap(move |_, steps| _ = steps.contains(&"adopt.fence").then(|| turn.wait()));
    let _heir = Warden::start(cluster.pool(), Options { intercept, ..Options::default() }).unwrap();
    let release = Release(&adopter_is_dead);

    holder.process.kill();
    let died = holder.await_death();
    adopter.await_death();
    assert_eq!(
        (books.roots()[seat].state, !books.claims().is_empty()),
        (state, has_claims),
        "the trap missed"
    );
    drop(release);

    let client = bystander(cluster.pool());
    let pages = gather(&client, PAGES);
    assert!(died.elapsed() < RECOVERY, "the pages came back after {:?}", died.elapsed());
    assert_eq!(ids(&pages).len(), PAGES);
    eventually(|| (books.roots()[seat].state == SeatState::Resting).then_some(()));
    assert_sound(&cluster);
}

/// Lets the second warden go on, also if the test fails: it could not be stopped otherwise.
struct Release<'a>(&'a OnceLock<()>);

impl Drop for Release<'_> {
    fn drop(&mut self) {
        self.0.get_or_init(|| ());
    }
}

#[test]
fn after_its_fence() {
    adopter_dies("adopt.fence", Settling, false);
}

#[test]
fn after_closing_the_old_tenure() {
    adopter_dies("adopt.close", Adopted, false);
}

#[test]
fn with_slots_claimed_for_the_pages() {
    adopter_dies("give.claim", Adopted, true);
}

#[test]
fn with_the_pages_given_and_not_published() {
    adopter_dies("give.commit", Adopted, true);
}

#[test]
fn before_it_leaves_the_seat() {
    adopter_dies("vacate", Adopted, false);
}
