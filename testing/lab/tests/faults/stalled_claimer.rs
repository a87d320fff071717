//! A client claims a slot of the only lane, and then dies or pauses for 2 s.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use keelring::{Client, admin};
use keelring_check::PageId;
use keelring_lab::Cluster;
use keelring_protocol::layout::Slot;

use crate::commands::{TIMEOUT, governed};
use crate::fixture::*;

const HELD: usize = 4 * BATCH;
/// This is more pages than the claimer's reserve can have left over.
const MOVED: usize = 2 * BATCH;
const PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Giver,
    Taker,
}

struct Scene {
    role: Role,
    claimer: ScriptedClient,
    /// The claimer's pages, before its move.
    held: BTreeSet<PageId>,
    other: Client,
    remote_state: RemoteState,
    cluster: Cluster,
}

impl Scene {
    /// Sends the claimer into the failpoint, just behind its claim.
    fn new(role: Role, failpoint: fn(Moment, &str) -> Order) -> Scene {
        let cluster = governed(&spec(1));
        let (mut claimer, held) = ScriptedClient::holding_alone(&cluster, HELD);
        let (other, remote_state) = (bystander(cluster.pool()), RemoteState::of(&cluster));
        let (step, order) = match role {
            Role::Giver => ("give.claim", Order::Drop(MOVED)),
            Role::Taker => ("take.claim", Order::Grab(MOVED)),
        };
        claimer.ask(failpoint(Moment::After, step)).unwrap();
        claimer.tell(order);
        Scene { role, claimer, held, other, remote_state, cluster }
    }

    /// The other client takes every page that is left and gives it back, again and again, until it
    /// has passed the claimed slots twice. The claims must still be there.
    fn others_pass_the_claims(&self) {
        let _priority = Promoted::new();
        let (claims, laps) = (self.remote_state.claims(), self.remote_state.laps());
        let is_aimed_at = |(_, slot): &(u32, Slot)| slot.is_filling() == (self.role == Role::Giver);
        assert!(claims.iter().any(is_aimed_at), "the failpoint missed: {claims:?}");

        let left = admin::audit(self.cluster.pool(), 0).unwrap().free as usize;
        let taken = claims.iter().filter(|(_, slot)| !slot.is_filling()).count() * BATCH;
        assert!(left + taken + BATCH >= PAGES - HELD, "the claimer keeps all but {left} pages");
        while self.remote_state.laps() < laps + 3 {
            let pages = gather(&self.other, left);
            assert!(ids(&pages).is_disjoint(&self.held));
            self.other.return_confirmed(pages, TIMEOUT).unwrap();
        }
        let is_there = |&(slot, claim): &(u32, Slot)| self.remote_state.slot(slot) == claim;
        assert!(claims.iter().all(is_there), "the other client waited for the claimer");
    }
}

fn crashes(role: Role) {
    let mut scene = Scene::new(role, Failpoint::kill);
    let died = scene.claimer.await_death();
    scene.others_pass_the_claims();
    assert!(died.elapsed() < PAUSE, "the other client stalled");

    let pages = gather(&scene.other, PAGES);
    assert!(died.elapsed() < RECOVERY, "the pages came back after {:?}", died.elapsed());
    assert_eq!(ids(&pages).len(), PAGES);
    assert_sound(&scene.cluster);
}

fn pauses(role: Role) {
    let mut scene = Scene::new(role, Failpoint::freeze);
    let wakes = scene.claimer.await_freeze() + PAUSE;
    scene.others_pass_the_claims();
    assert!(Instant::now() < wakes, "the other client stalled");
    sleep_until(wakes);
    scene.claimer.process.resume();

    let held = scene.claimer.answer().unwrap();
    scene.claimer.insist(Order::Flush).unwrap();
    match role {
        Role::Giver => assert!(held.len() == HELD - MOVED && held.is_subset(&scene.held)),
        Role::Taker => assert!(held.len() == HELD + MOVED && held.is_superset(&scene.held)),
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
