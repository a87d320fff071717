//! The hand-offs between a client's threads, in the orders that loom explores.
//!
//! The shipped files are compiled here against `sync`, because `--cfg loom` would change Tokio too.
//! Each test also relaxes every ordering in its file, one at a time, and requires a model to fail.

#![allow(dead_code, reason = "only the library uses every part of its files")]
#![allow(clippy::modulo_one, reason = "the models have a single cursor")]

#[path = "../../../protocol/src/client/cache/errand_cell.rs"]
mod errand_cell;
#[path = "../../src/os/sync/event_count.rs"]
mod event_count;
#[path = "../../../protocol/src/client/cache/flushes.rs"]
mod flushes;
#[path = "../../../protocol/src/client/cache/handle.rs"]
mod handle;
#[path = "../../../protocol/src/client/cache/kept.rs"]
mod kept;
#[path = "../../../protocol/src/client/cache/lease_state.rs"]
mod lease_state;
#[path = "../../../protocol/src/client/cache/reserve.rs"]
mod reserve;
#[path = "../../../protocol/src/client/cache/return_set.rs"]
mod return_set;
#[path = "../../../protocol/src/client/transfer/slots.rs"]
mod slots;
#[path = "../../../protocol/src/client/cache/waiters.rs"]
mod waiters;

mod channels;
mod errands;
mod grabs;
mod returns;
mod sync;
mod wake_ups;

use std::rc::Rc;

use keelring_protocol::{HeldPage, LeaseId, ServerId, planted};
use loom::thread::{JoinHandle, spawn};

fn id(lease: u32) -> LeaseId {
    LeaseId::from_raw(lease)
}

macro_rules! prove {
    ($file:literal, $($model:expr),+) => {
        sync::prove($file, include_str!(concat!("../../../", $file)), &[$($model),+])
    };
}

#[test]
fn the_reserve() {
    prove!(
        "protocol/src/client/cache/reserve.rs",
        grabs::a_reserve_grows_under_a_worker,
        grabs::a_reserve_goes_back_to_an_earlier_ring_under_a_worker,
        grabs::a_reserve_is_never_overdrawn,
        grabs::workers_share_out_a_reserve_that_laps
    );
}

#[test]
fn the_lease_state() {
    prove!(
        "protocol/src/client/cache/lease_state.rs",
        grabs::whoever_sees_the_next_lease_finds_the_loss,
        grabs::a_loss_is_reported_once,
        grabs::a_loss_is_reported_between_the_pages_of_two_leases
    );
}

#[test]
fn the_return_set() {
    prove!(
        "protocol/src/client/cache/return_set.rs",
        returns::no_return_is_left_behind_by_a_sleeper,
        returns::a_return_brings_its_workers_writes,
        returns::workers_that_share_a_cursor_lose_no_page,
        returns::an_index_stays_with_its_page,
        returns::a_return_set_grows_under_a_worker
    );
}

#[test]
fn the_flushes() {
    prove!(
        "protocol/src/client/cache/flushes.rs",
        returns::a_flush_never_hides_a_loss,
        returns::a_flush_covers_what_its_worker_has_seen,
        returns::a_flush_covers_earlier_returns
    );
}

#[test]
fn the_waiters() {
    prove!(
        "protocol/src/client/cache/waiters.rs",
        wake_ups::a_refusal_is_seen_or_wakes_the_background_thread,
        wake_ups::every_waiter_is_seen_in_the_end
    );
}

#[test]
fn the_errand_cell() {
    prove!(
        "protocol/src/client/cache/errand_cell.rs",
        errands::a_claim_is_adopted_or_suspected,
        errands::one_worker_has_the_kit,
        errands::a_leftover_is_taken_or_adopted
    );
}

#[test]
fn the_event_count() {
    prove!("keelring/src/os/sync/event_count.rs", wake_ups::no_sleeper_misses_the_news);
}

#[test]
fn the_slots_of_a_pool_of_channels() {
    prove!(
        "protocol/src/client/transfer/slots.rs",
        channels::two_givers_strand_no_slot,
        channels::no_waiter_sleeps_beside_a_free_slot,
        channels::a_stalled_waiter_holds_up_no_sleeper
    );
}

/// Starts a thread of the model on something that is shared.
fn on<S: 'static, T: 'static>(
    shared: &Rc<S>,
    work: impl FnOnce(&S) -> T + 'static,
) -> JoinHandle<T> {
    let shared = shared.clone();
    spawn(move || work(&shared))
}
