//! A sparse run of bytes, in which each written block is a page of the pool.
//!
//! After one failure every call fails. The kernel forgets a block whose writeback has failed, so a
//! later read would otherwise give the block's earlier bytes. So a call waits for as long as the pool is
//! silent or full, and gives up only when a block is lost or the command is stopped.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError, RwLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use keelring::{Client, Error, LeaseId, PAGE_SIZE, Page, ReadRange, WriteRange};

/// The bytes that share a lock.
const STRIPE_LEN: usize = 1 << 20;
/// The deadline of one attempt at a grab or a transfer. A stop may wait so long.
const ATTEMPT: Duration = Duration::from_secs(5);
/// How long a call waits before there are files to lose.
const START_WAIT_MAX: Duration = Duration::from_secs(20);

/// The pages of a stripe's blocks. It is empty if no block has a page.
type Stripe = Vec<Option<Page>>;

pub struct Blocks {
    /// `None` once it is closed.
    client: RwLock<Option<Client>>,
    stripes: Vec<Mutex<Stripe>>,
    /// How many blocks each lease holds.
    leases: Mutex<HashMap<LeaseId, u64>>,
    failure: OnceLock<String>,
    is_stopped: AtomicBool,
    is_in_use: AtomicBool,
}

impl Blocks {
    /// `size` is rounded down to whole stripes.
    pub fn new(client: Client, size: u64) -> Blocks {
        let stripes = (0..size / STRIPE_LEN as u64).map(|_| Mutex::default()).collect();
        let (leases, failure, is_stopped, is_in_use) = Default::default();
        Blocks {
            client: RwLock::new(Some(client)),
            stripes,
            leases,
            failure,
            is_stopped,
            is_in_use,
        }
    }

    pub fn size(&self) -> u64 {
        self.stripes.len() as u64 * STRIPE_LEN as u64
    }

    /// What went wrong first. A lost block counts even if nobody has asked for it.
    pub fn failure(&self) -> Option<&str> {
        if let Some(client) = &*self.client.read().unwrap_or_else(PoisonError::into_inner) {
            self.note_losses(client);
        }
        self.failure.get().map(String::as_str)
    }

    fn note_losses(&self, client: &Client) {
        if self.leases().iter().any(|(&lease, &blocks)| blocks > 0 && !client.holds(lease)) {
            _ = self.failure.set("the lease of some blocks was lost".into());
        }
    }

    /// From now on the blocks may have files, so calls wait without end.
    pub fn set_in_use(&self) {
        self.is_in_use.store(true, SeqCst);
    }

    /// Ends every wait, and fails every later call.
    pub fn stop(&self) {
        self.is_stopped.store(true, SeqCst);
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(SeqCst)
    }

    /// Bytes that were never written, or were discarded, read as zeros.
    pub fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.each_stripe(offset, len, |client, stripe, start, part| {
            let (mut rest, mut ranges) = (&mut bytes[part], Vec::new());
            for (block, start, piece) in pieces(start, rest.len(), PAGE_SIZE) {
                let into;
                (into, rest) = rest.split_at_mut(piece.len());
                ranges.extend(stripe[block].as_ref().map(|page| ReadRange::new(page, start, into)));
            }
            self.transfer(client, &mut ranges, |some| client.read_ranges(some, ATTEMPT))
        })?;
        Ok(bytes)
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.each_stripe(offset, bytes.len(), |client, stripe, start, part| {
            let bytes = &bytes[part];
            let blocks = &mut stripe[start / PAGE_SIZE..(start + bytes.len()).div_ceil(PAGE_SIZE)];
            let mut ranges = Vec::new();
            for ((_, start, piece), block) in pieces(start, bytes.len(), PAGE_SIZE).zip(blocks) {
                let page = match block {
                    Some(page) => page,
                    None => {
                        let page = self.insist(client, || client.grab_within(ATTEMPT))?;
                        *self.leases().entry(page.lease()).or_default() += 1;
                        block.insert(page)
                    }
                };
                ranges.push(WriteRange::new(page, start, &bytes[piece]));
            }
            self.transfer(client, &mut ranges, |some| client.write_ranges(some, ATTEMPT))
        })
    }

    /// Makes the bytes zero, and returns the pages of whole blocks.
    pub fn discard(&self, offset: u64, len: usize) -> Result<()> {
        self.each_stripe(offset, len, |client, stripe, start, part| {
            for (block, start, piece) in pieces(start, part.len(), PAGE_SIZE) {
                if piece.len() == PAGE_SIZE {
                    if let Some(page) = stripe[block].take() {
                        self.leases().entry(page.lease()).and_modify(|blocks| *blocks -= 1);
                    }
                } else if let Some(page) = &mut stripe[block] {
                    let zeros = [WriteRange::new(page, start, &[0; PAGE_SIZE][..piece.len()])];
                    self.insist(client, || client.write_ranges(&zeros, ATTEMPT))?;
                }
            }
            Ok(())
        })
    }

    /// Gives every page back. Later calls fail.
    pub fn close(&self) {
        drop(self.client.write().unwrap_or_else(PoisonError::into_inner).take());
    }

    fn leases(&self) -> MutexGuard<'_, HashMap<LeaseId, u64>> {
        self.leases.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn expect_open(&self) -> Result<()> {
        ensure!(self.failure.get().is_none(), "an earlier call has failed");
        ensure!(!self.is_stopped(), "the command was stopped");
        Ok(())
    }

    /// Repeats a call until it succeeds. No error of the pool shows that a block is lost, since even a
    /// lost lease may have held none.
    fn insist<T>(&self, client: &Client, mut call: impl FnMut() -> Result<T, Error>) -> Result<T> {
        let (mut has_warned, began) = (false, Instant::now());
        loop {
            match call() {
                Ok(done) => return Ok(done),
                Err(error) if !self.is_in_use.load(SeqCst) && began.elapsed() > START_WAIT_MAX => {
                    return Err(error.into());
                }
                Err(error) if !std::mem::replace(&mut has_warned, true) => {
                    log::warn!("the files are kept, and programs wait for the pool: {error}");
                }
                Err(_) => {}
            }
            self.note_losses(client);
            self.expect_open()?;
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Moves all ranges. On a narrow link they may never fit into one attempt, so each failure makes the
    /// attempts smaller.
    fn transfer<R>(
        &self,
        client: &Client,
        mut ranges: &mut [R],
        call: impl Fn(&mut [R]) -> Result<(), Error>,
    ) -> Result<()> {
        let mut count = ranges.len();
        while !ranges.is_empty() {
            count = count.min(ranges.len());
            let attempt = || call(&mut ranges[..count]).inspect_err(|_| count = count.div_ceil(4));
            self.insist(client, attempt)?;
            ranges = &mut ranges[count..];
        }
        Ok(())
    }

    /// Calls `act` with each stripe that the bytes touch, and the rest of what [`pieces`] says of it.
    fn each_stripe(
        &self,
        offset: u64,
        len: usize,
        mut act: impl FnMut(&Client, &mut Stripe, usize, Range<usize>) -> Result<()>,
    ) -> Result<()> {
        let fail = |error: &anyhow::Error| {
            if !self.is_stopped() {
                _ = self.failure.set(format!("{error:#}"));
            }
        };
        let client = self.client.read().unwrap_or_else(PoisonError::into_inner);
        let client = client.as_ref().context("the directory is closed")?;
        let visit = |(index, start, part): (usize, _, _)| {
            let stripe = self.stripes.get(index).context("a block is out of range")?;
            let mut stripe = stripe.lock().map_err(|_| anyhow!("a thread has panicked"))?;
            self.expect_open()?;
            stripe.resize_with(STRIPE_LEN / PAGE_SIZE, || None);
            // The failure is noted under the lock, so that nobody reads what half a write has left.
            act(client, &mut stripe, start, part).inspect_err(fail)?;
            if stripe.iter().all(Option::is_none) {
                *stripe = Stripe::new();
            }
            Ok(())
        };
        pieces(offset as usize, len, STRIPE_LEN).try_for_each(visit).inspect_err(fail)
    }
}

/// Cuts `len` bytes from `offset` on at each multiple of `unit`. Gives each piece's unit, its start in
/// that unit, and its place among the bytes.
fn pieces(
    offset: usize,
    len: usize,
    unit: usize,
) -> impl Iterator<Item = (usize, usize, Range<usize>)> {
    (offset / unit..(offset + len).div_ceil(unit)).map(move |index| {
        let (start, end) = (offset.max(index * unit), (offset + len).min((index + 1) * unit));
        (index, start % unit, start - offset..end - offset)
    })
}

#[cfg(test)]
mod tests {
    use keelring::admin::Geometry;
    use keelring_harness::fixture::{Fixture, drain, eventually};

    use super::*;

    fn blocks() -> (Fixture, Blocks) {
        let fixture = Fixture::new(1, Geometry::new(1024).with_seats(16));
        let blocks = Blocks::new(fixture.client(), 1 << 20);
        (fixture, blocks)
    }

    #[test]
    fn a_transfer_shrinks_until_it_fits_into_an_attempt_and_moves_each_range() {
        let ((_fixture, blocks), mut moves) = (blocks(), [0; 250]);
        let (client, failures) = (blocks.client.read().unwrap(), std::cell::Cell::new(0));
        let narrow = |some: &mut [u32]| {
            if some.len() > 5 {
                assert!(failures.replace(failures.get() + 1) < 8, "it never shrinks");
                return Err(Error::Forked);
            }
            some.iter_mut().for_each(|moves| *moves += 1);
            Ok(())
        };
        blocks.transfer(client.as_ref().unwrap(), &mut moves, narrow).unwrap();
        assert_eq!(moves, [1; 250]);
    }

    #[test]
    fn a_start_gives_up_on_a_full_pool() {
        let (_fixture, blocks) = blocks();
        let _all = drain(blocks.client.read().unwrap().as_ref().unwrap());
        let writer = std::thread::spawn(move || blocks.write(0, b"rows"));
        std::thread::sleep(START_WAIT_MAX);
        eventually(|| writer.is_finished().then_some(()));
        assert!(writer.join().unwrap().is_err());
    }

    #[test]
    fn a_call_for_a_lost_block_fails_although_nobody_watches() {
        let (fixture, blocks) = blocks();
        blocks.set_in_use();
        blocks.write(0, b"rows").unwrap();
        fixture.format(0, true).unwrap();
        let reader = std::thread::spawn(move || blocks.read(0, 4));
        eventually(|| reader.is_finished().then_some(()));
        assert!(reader.join().unwrap().is_err());
    }
}
