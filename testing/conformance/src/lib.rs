//! The suite that every transport must pass.
//!
//! Implement [`Fixture`], and let [`conformance_tests!`](crate::conformance_tests) make a `#[test]`
//! of each case. The test binary needs nothing else, so it can be copied to a machine with a NIC.

pub mod channels;
pub mod failures;
pub mod keep_alive;
pub mod ordering;

use std::rc::Rc;
use std::time::Instant;

use keelring_verbs::event_loop::{EventLoop, sleep, with_tokio};
use keelring_verbs::{Fabric, InDoubt, Key, Session, WorkList};

/// The size of the region that a fixture's node offers.
pub const REGION_LEN: u64 = 8 << 20;

/// The key that a fixture's node has.
pub const KEY: Key = Key::from_bytes([7; 32]);

/// A memory node of the transport under test. Dropping it stops the node.
pub trait Fixture {
    /// Starts a node with [`KEY`] on a blank region of [`REGION_LEN`] bytes.
    fn start(keep_alive: bool) -> Self;

    /// A new client's way to the node.
    fn fabric(&self, key: Key) -> Box<dyn Fabric>;

    /// Stops the node.
    fn stop(&mut self);

    /// Starts the stopped node again, on the same address and region.
    fn resume(&mut self);
}

/// Runs a case as the library runs its fabrics. Tokio's timers and sockets panic there.
pub fn run_bare<T>(case: impl Future<Output = T>) -> T {
    EventLoop::new().unwrap().block_on(case)
}

/// The same, for a case that uses Tokio itself.
pub fn run<T>(case: impl Future<Output = T>) -> T {
    run_bare(with_tokio(case))
}

async fn sleep_until(deadline: Instant) {
    sleep(deadline.saturating_duration_since(Instant::now())).await;
}

/// A session of a new client.
pub async fn connect(fixture: &impl Fixture) -> Rc<dyn Session> {
    fixture.fabric(KEY).connect().await.unwrap()
}

/// Reads a word, and acks the newest token to stay alive on a slow machine.
pub async fn load(session: &dyn Session, address: u64) -> Result<u64, InDoubt> {
    session.ack(session.token());
    let mut work = WorkList::new();
    let word = work.read_word(address);
    Ok(session.post(work).await?.word(word))
}

/// A work list that writes one word.
pub fn store(address: u64, value: u64) -> WorkList {
    work_list_of(|work| work.write(address, &value.to_le_bytes()))
}

/// A work list whose replies are of no interest.
pub fn work_list_of<T>(fill: impl FnOnce(&mut WorkList) -> T) -> WorkList {
    let mut work = WorkList::new();
    fill(&mut work);
    work
}

/// Makes a `#[test]` of every case, for the given [`Fixture`].
#[macro_export]
macro_rules! conformance_tests {
    ($fixture:ty) => {
        $crate::conformance_tests!($fixture, ordering:
            bytes_come_back_at_any_alignment
            atomics_fetch_the_old_word
            a_verb_runs_after_a_lost_cas
            nothing_overtakes_a_write
            a_fence_waits_for_reads_and_atomics
            work_lists_run_in_the_order_of_posting
            a_dropped_result_recalls_nothing
            the_largest_work_lists_fit
            atomics_of_many_sessions_are_atomic
            an_aligned_word_never_tears
        );
        $crate::conformance_tests!($fixture, failures:
            a_wrong_key_is_refused
            a_verb_out_of_range_ends_only_its_session
            a_misaligned_atomic_ends_only_its_session
            an_oversized_work_list_ends_only_its_session
            ending_a_session_fails_all_its_work_lists
            a_stopped_node_is_in_doubt_and_then_unreachable
            a_restart_keeps_the_bytes_and_changes_the_incarnation
            a_pause_of_the_client_is_not_silence
        );
        $crate::conformance_tests!($fixture, keep_alive:
            acks_keep_a_session_alive
            traffic_without_acks_keeps_nothing_alive
            an_ack_counts_from_when_it_was_issued
            a_token_that_was_never_issued_counts_for_nothing
            a_guess_counts_only_if_it_is_behind
            a_guess_keeps_no_channel_alive
            a_new_session_ends_its_predecessor
            a_predecessor_has_nothing_left_to_run
            sessions_live_on_without_the_keep_alive
        );
        $crate::conformance_tests!($fixture, channels:
            scattered_bytes_come_back
            a_full_list_carries_a_trailer
            a_channel_fails_alone
            an_ordered_channel_reads_its_lists_in_turn
            dropping_a_channel_revokes_its_writes
            a_new_session_fences_the_old_channels
            acks_keep_a_channel_alive
            a_busy_channel_keeps_nothing_alive
        );
    };
    ($fixture:ty, $group:ident: $($case:ident)*) => {$(
        #[test]
        fn $case() {
            $crate::run_bare($crate::$group::$case::<$fixture>());
        }
    )*};
}
