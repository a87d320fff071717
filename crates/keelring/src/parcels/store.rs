//! Writes the bytes of a parcel to freshly grabbed pages.

use std::time::{Duration, Instant};

use keelring_protocol::cache::Grab;
use keelring_protocol::layout::Part;
use keelring_verbs::channel::Direction;

use crate::platform::block_on;
use crate::retry::{FULL_AFTER, GRAB_DEADLINE, RETRY};
use crate::shared::Shared;
use crate::sinks::VecSink;
use crate::transfer::{Plan, run};
use crate::{Busy, Error, PAGE_SIZE, Page, Result};

/// The most bytes in one part of a parcel.
pub(super) const PART_LEN: usize = Part::PAGES_MAX * PAGE_SIZE;

/// Grabs pages and writes `bytes` to them. Each attempt grabs afresh, and so gets round a server
/// that has gone away.
pub(super) fn store(shared: &Shared, bytes: &[u8]) -> Result<Vec<Page>> {
    let began = Instant::now();
    loop {
        let error = match try_to_store(shared, bytes) {
            Ok(pages) => return Ok(pages),
            Err(error) => error,
        };
        let patience = match error {
            Error::Empty | Error::Busy(Busy::TooFew | Busy::OverLimit) => FULL_AFTER,
            // A lost lease costs these bytes nothing. If it took earlier pages, the seal says so.
            Error::Busy(_) | Error::LeaseLost { .. } => Duration::MAX,
            _ => Duration::ZERO,
        };
        if began.elapsed() >= patience.min(shared.io.deadline) {
            return Err(error);
        }
        std::thread::sleep(RETRY);
    }
}

fn try_to_store(shared: &Shared, bytes: &[u8]) -> Result<Vec<Page>> {
    let mut pages = Vec::with_capacity(bytes.len().div_ceil(PAGE_SIZE));
    for part in bytes.chunks(PART_LEN) {
        let (count, mut sink) = (part.len().div_ceil(PAGE_SIZE), VecSink(&mut pages));
        let mut grab = Grab::new(&*shared.cache, count, count, GRAB_DEADLINE);
        block_on(&shared.cache.platform().workers, || grab.poll(&mut sink))
            .map_err(|refusal| shared.explain(refusal))?;
    }
    if !pages.is_empty() {
        let mut plan = Plan::new(Direction::Write, shared.io.deadline);
        for (page, bytes) in pages.iter().zip(bytes.chunks(PAGE_SIZE)) {
            plan.add(page, 0, bytes.as_ptr().cast_mut(), bytes.len())?;
        }
        // SAFETY: `bytes` is borrowed for the call, and a write only reads it.
        unsafe { run(shared, plan) }?;
    }
    Ok(pages)
}
