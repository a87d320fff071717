//! Transfers that the calling thread posts and completes itself.

use keelring_protocol::client::transfer::JobError;
use keelring_verbs::channel::Direction;

use super::plan::TransferPlan;
use crate::os::clock;
use crate::shared::Shared;
use crate::{Invalid, PAGE_SIZE, Page, Result, io};

/// # Safety
///
/// The `len` bytes at `first` are the caller's to transfer in that direction.
pub(crate) unsafe fn whole_pages(
    shared: &Shared,
    direction: Direction,
    pages: &[Page],
    first: *mut u8,
    len: usize,
) -> Result<()> {
    if len != pages.len() * PAGE_SIZE {
        return Err(Invalid::BufferLength { expected: pages.len() * PAGE_SIZE, actual: len }.into());
    }
    let mut plan = TransferPlan::new(direction, shared.io.deadline());
    for (at, page) in pages.iter().enumerate() {
        plan.add(page, 0, first.wrapping_add(at * PAGE_SIZE), PAGE_SIZE)?;
    }
    // SAFETY: the caller's promise.
    unsafe { run(shared, plan) }
}

/// Carries a transfer out. It returns only when each of its lists has completed or been revoked.
///
/// # Safety
///
/// The plan's local memory is the caller's to transfer in the plan's direction.
pub(crate) unsafe fn run(shared: &Shared, plan: TransferPlan) -> Result<()> {
    let mut plan = plan.wait_as_chosen(shared);
    // SAFETY: the caller's promise.
    let outcome = unsafe { attempt(shared, &mut plan) };
    // A lost lease or a closed client is the better reason, if there is one.
    outcome.or_else(|(server, failure)| plan.check(shared).and(Err(io::explain(server, failure))))
}

/// Does what [`run`] does, for a caller that may try again. It leaves the notice of a lost lease.
///
/// # Safety
///
/// The same as for [`run`].
pub(crate) unsafe fn attempt(
    shared: &Shared,
    plan: &mut TransferPlan,
) -> Result<(), (usize, JobError)> {
    plan.check_quietly(shared)?;
    // SAFETY: the caller's promise.
    let outcome = unsafe { shared.io.run(plan.class(shared), &mut plan.jobs) };
    let took = clock::now() - plan.began;
    shared.io.counters(plan.direction).record(outcome.is_ok(), plan.len, took);
    outcome
}
