//! A client claims a slot of the only lane, and then dies or pauses for 2 s.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use keelring::Client;
use keelring_bench::Cluster;
use keelring_check::PageId;
use keelring_protocol::layout::{Slot, SlotState};

use crate::commands::{PATIENCE, cluster};
use crate::rig::*;

const HELD: usize = 4 * BATCH;
const PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Giver,
    Taker,
}

struct Scene {
    role: Role,
    claimer: Puppet,
    /// The claimer's pages, before its move.
    held: BTreeSet<PageId>,
    other: Client,
    books: Books,
    cluster: Cluster,
}

impl Scene {
    /// Sends the claimer into the trap, just behind its claim.
    fn new(role: Role, trap: fn(Moment, &str) -> Order) -> Scene {
        let cluster = cluster(&spec(1));
        let (mut claimer, held) = Puppet::holding(&cluster, HELD);
        let (other, books) = (bystander(cluster.pool()), Books::of(&cluster));
        let (step, order) = match role {
            Role::Giver => ("give.claim", Order::Drop(BATCH)),
            Role::Taker => ("take.claim", Order::Grab(BATCH)),
        };
        claimer.ask(trap(Moment::After, step)).unwrap();
        claimer.tell(order);
        Scene { role, claimer, held, other, books, cluster }
    }

    /// The claim that was left behind.
    fn claim(&self) -> (u32, Slot) {
        let claims = self.books.claims();
        match (self.role, &claims[..]) {
            (Role::Giver, &[claim @ (_, Slot { state: SlotState::Filling(_), .. })])
            | (Role::Taker, &[claim @ (_, Slot { state: SlotState::Taking(_), .. })]) => claim,
            _ => panic!("the trap missed: {claims:?}"),
        }
    }

    /// The other client takes every page that is left and gives it back, again and again, until it
    /// has passed the claimed slot twice. The claim must still be there.
    fn others_pass_the_claim(&self) {
        let ((slot, claim), laps) = (self.claim(), self.books.laps());
        let left = PAGES - HELD - if self.role == Role::Taker { BATCH } else { 0 };
        while self.books.laps() < laps + 3 {
            let pages = gather(&self.other, left);
            assert!(ids(&pages).is_disjoint(&self.held));
            self.other.return_confirmed(pages, PATIENCE).unwrap();
        }
        assert_eq!(self.books.slot(slot), claim, "the other client waited for the claimer");
    }
}

fn crashes(role: Role) {
    let mut scene = Scene::new(role, Trap::kill);
    let died = scene.claimer.await_death();
    scene.others_pass_the_claim();
    assert!(died.elapsed() < PAUSE, "the other client stalled");

    let pages = gather(&scene.other, PAGES);
    assert!(died.elapsed() < RECOVERY, "the pages came back after {:?}", died.elapsed());
    assert_eq!(ids(&pages).len(), PAGES);
    assert_sound(&scene.cluster);
}

fn pauses(role: Role) {
    let mut scene = Scene::new(role, Trap::freeze);
    let wakes = scene.claimer.await_freeze() + PAUSE;
    scene.others_pass_the_claim();
    assert!(Instant::now() < wakes, "the other client stalled");
    sleep_until(wakes);
    scene.claimer.process.resume();

    let held = scene.claimer.answer().unwrap();
    scene.claimer.insist(Order::Flush).unwrap();
    match role {
        Role::Giver => assert!(held.len() == HELD - BATCH && held.is_subset(&scene.held)),
        Role::Taker => assert!(held.len() == HELD + BATCH && held.is_superset(&scene.held)),
    }
    let mut rest = gather(&scene.other, PAGES - held.len());
    assert!(ids(&rest).is_disjoint(&held));
    patiently(|| write(&scene.other, &mut rest, BYSTANDER)).unwrap();
    scene.claimer.insist(Order::Verify).unwrap();
    assert_sound(&scene.cluster);
}

#[test]
fn a_giver_crashes() {
    crashes(Role::Giver);
}

#[test]
fn a_taker_crashes() {
    crashes(Role::Taker);
}

#[test]
fn a_giver_pauses() {
    pauses(Role::Giver);
}

#[test]
fn a_taker_pauses() {
    pauses(Role::Taker);
}
