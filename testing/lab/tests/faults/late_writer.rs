//! A client freezes past its lease. Its pages get a new holder, and then it wakes and writes.

use keelring_lab::workload::PoolSpec;

use crate::commands::{TIMEOUT, governed};
use crate::fixture::*;

#[derive(PartialEq)]
enum Frozen {
    BetweenCalls,
    /// The client freezes between the check of its lease and the WRITE, where no check of its own
    /// can help.
    InsideTheWrite,
}

/// How many of the new holder's pages the sleeper overwrote.
fn overwritten(keep_alive: bool, frozen: Frozen) -> usize {
    overwritten_and_checked(keep_alive, frozen).0
}

/// The same, and how many pages were in the list that had passed its check when the sleeper froze.
fn overwritten_and_checked(keep_alive: bool, frozen: Frozen) -> (usize, usize) {
    let cluster = governed(&PoolSpec { keep_alive, ..spec(1) });
    let (mut sleeper, held) = ScriptedClient::holding(&cluster, BATCH);
    let heir = bystander(cluster.pool());
    if frozen == Frozen::InsideTheWrite {
        sleeper.ask(Failpoint::freeze(Moment::Before, "page.write")).unwrap();
        sleeper.tell(Order::Write);
        sleeper.await_freeze();
    } else {
        sleeper.process.pause();
        sleeper.await_freeze();
        sleeper.tell(Order::Write);
    }

    let mut pages = gather(&heir, PAGES);
    assert!(ids(&pages).is_superset(&held));
    patiently(|| write(&heir, &mut pages, BYSTANDER)).unwrap();

    sleeper.process.resume();
    let mut answer = sleeper.answer();
    if answer == Err(Refusal::Busy) {
        answer = sleeper.insist(Order::Write);
    }
    assert_eq!(answer, Err(Refusal::LeaseLost));
    let overwritten = patiently(|| altered(&heir, &pages, BYSTANDER)).unwrap();

    // The sleeper has dropped its stale pages, and has rejoined. It gets only what is free.
    let freed = pages.split_off(PAGES - BATCH);
    let freed_ids = ids(&freed);
    drop(freed);
    patiently(|| heir.flush(TIMEOUT)).unwrap();
    assert_eq!(sleeper.insist(Order::Grab(BATCH)), Ok(freed_ids));
    assert_sound(&cluster);
    (overwritten, sleeper.pages_in_struck_list())
}

#[test]
fn between_calls_it_stops_itself() {
    assert_eq!(overwritten(true, Frozen::BetweenCalls), 0);
}

#[test]
fn between_calls_it_stops_itself_without_the_keep_alive() {
    assert_eq!(overwritten(false, Frozen::BetweenCalls), 0);
}

#[test]
fn inside_the_write_the_keep_alive_stops_it() {
    assert_eq!(overwritten(true, Frozen::InsideTheWrite), 0);
}

/// The documented limit. It also shows that the test above aims at the right moment.
/// Exactly the list that had passed its check lands, and a channel chooses how long its lists are.
#[test]
fn inside_the_write_nothing_else_does() {
    let (overwritten, checked) = overwritten_and_checked(false, Frozen::InsideTheWrite);
    assert!(checked > 0);
    assert_eq!(overwritten, checked);
}
