//! The suite that every transport must pass.
//!
//! Implement [`Rig`], and let [`conformance_tests!`](crate::conformance_tests) make a `#[test]` of
//! each case. The test binary needs nothing else, so it can be copied to a machine with a NIC.

pub mod failures;
pub mod keep_alive;
pub mod ordering;

use std::rc::Rc;

use crate::{Batch, Fabric, InDoubt, Key, Queue, Session};

/// The size of the region that a rig's node offers.
pub const REGION_LEN: u64 = 8 << 20;

/// The key that a rig's node has.
pub const KEY: Key = Key([7; 32]);

/// A memory node of the transport under test. Dropping it stops the node.
pub trait Rig {
    /// Starts a node with [`KEY`] on a blank region of [`REGION_LEN`] bytes.
    fn start(keep_alive: bool) -> Self;

    /// A new client's way to the node.
    fn fabric(&self, key: Key) -> Box<dyn Fabric>;

    /// Stops the node.
    fn stop(&mut self);

    /// Starts the stopped node again, on the same address and region.
    fn resume(&mut self);
}

/// Runs a case on the kind of executor that fabrics need.
pub fn run<T>(case: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    tokio::task::LocalSet::new().block_on(&runtime, case)
}

/// A session of a new client.
pub async fn connect(rig: &impl Rig) -> Rc<dyn Session> {
    rig.fabric(KEY).connect().await.unwrap()
}

/// Reads a word, and echoes the newest challenge to stay alive on a slow machine.
pub async fn load(session: &dyn Session, queue: Queue, address: u64) -> Result<u64, InDoubt> {
    session.echo(session.challenge());
    let mut batch = Batch::new();
    let word = batch.read_word(address);
    Ok(session.post(queue, batch).await?.word(word))
}

/// A batch that writes one word.
pub fn store(address: u64, value: u64) -> Batch {
    batch_of(|batch| batch.write(address, &value.to_le_bytes()))
}

/// A batch whose replies are of no interest.
pub fn batch_of<T>(fill: impl FnOnce(&mut Batch) -> T) -> Batch {
    let mut batch = Batch::new();
    fill(&mut batch);
    batch
}

/// Makes a `#[test]` of every case, for the given [`Rig`].
#[macro_export]
macro_rules! conformance_tests {
    ($rig:ty) => {
        $crate::conformance_tests!($rig, ordering:
            bytes_come_back_at_any_alignment
            atomics_fetch_the_old_word
            a_verb_runs_after_a_lost_cas
            nothing_overtakes_a_write
            a_fence_waits_for_reads_and_atomics
            batches_run_in_the_order_of_posting
            a_dropped_result_recalls_nothing
            the_largest_batches_fit
            atomics_of_many_sessions_are_atomic
            an_aligned_word_never_tears
        );
        $crate::conformance_tests!($rig, failures:
            a_wrong_key_is_refused
            a_verb_out_of_range_ends_only_its_session
            a_misaligned_atomic_ends_only_its_session
            an_oversized_batch_ends_only_its_session
            ending_a_session_fails_all_its_batches
            a_stopped_node_is_in_doubt_and_then_unreachable
            a_restart_keeps_the_bytes_and_changes_the_registration
            a_pause_of_the_client_is_not_silence
        );
        $crate::conformance_tests!($rig, keep_alive:
            echoes_keep_both_queues_alive
            traffic_without_echoes_keeps_nothing_alive
            an_echo_counts_from_when_it_was_issued
            a_challenge_that_was_never_issued_counts_for_nothing
            a_new_session_ends_its_predecessor
            a_predecessor_has_nothing_left_to_run
            sessions_live_on_without_the_keep_alive
        );
    };
    ($rig:ty, $group:ident: $($case:ident)*) => {$(
        #[test]
        fn $case() {
            $crate::conformance::run($crate::conformance::$group::$case::<$rig>());
        }
    )*};
}
