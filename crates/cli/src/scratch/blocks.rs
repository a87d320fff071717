//! A sparse run of bytes, in which each written block is a page of the pool.
//!
//! After one failure every call fails. The kernel forgets a block whose writeback has failed, so a
//! later read would otherwise give the block's earlier bytes.

use std::ops::Range;
use std::sync::{Mutex, OnceLock, PoisonError, RwLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use keelring::{Client, Error, PAGE_SIZE, Page, ReadRange, WriteRange};

/// The bytes that share a lock.
const STRIPE_LEN: usize = 1 << 20;
/// For how long a full pool may hold a write up.
const GRAB_WAIT_MAX: Duration = Duration::from_secs(10);
/// For how long a silent server may hold a grab or a transfer up.
const TRANSFER_WAIT_MAX: Duration = Duration::from_secs(30);

/// The pages of a stripe's blocks. It is empty if no block has a page.
type Stripe = Vec<Option<Page>>;

pub struct Blocks {
    /// `None` once it is closed.
    client: RwLock<Option<Client>>,
    stripes: Vec<Mutex<Stripe>>,
    failure: OnceLock<String>,
}

impl Blocks {
    /// `size` is rounded down to whole stripes.
    pub fn new(client: Client, size: u64) -> Blocks {
        let stripes = (0..size / STRIPE_LEN as u64).map(|_| Mutex::default()).collect();
        Blocks { client: RwLock::new(Some(client)), stripes, failure: OnceLock::new() }
    }

    pub fn size(&self) -> u64 {
        self.stripes.len() as u64 * STRIPE_LEN as u64
    }

    /// What went wrong first.
    pub fn failure(&self) -> Option<&str> {
        self.failure.get().map(String::as_str)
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
            Ok(client.read_ranges(&mut ranges, TRANSFER_WAIT_MAX)?)
        })?;
        Ok(bytes)
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.each_stripe(offset, bytes.len(), |client, stripe, start, part| {
            let bytes = &bytes[part];
            let blocks = &mut stripe[start / PAGE_SIZE..(start + bytes.len()).div_ceil(PAGE_SIZE)];
            let (began, mut ranges) = (Instant::now(), Vec::new());
            for ((_, start, piece), block) in pieces(start, bytes.len(), PAGE_SIZE).zip(blocks) {
                let page = match block {
                    Some(page) => page,
                    None => block.insert(grab(client, began)?),
                };
                ranges.push(WriteRange::new(page, start, &bytes[piece]));
            }
            Ok(client.write_ranges(&ranges, TRANSFER_WAIT_MAX)?)
        })
    }

    /// Makes the bytes zero, and returns the pages of whole blocks.
    pub fn discard(&self, offset: u64, len: usize) -> Result<()> {
        self.each_stripe(offset, len, |_, stripe, start, part| {
            for (block, start, piece) in pieces(start, part.len(), PAGE_SIZE) {
                if piece.len() == PAGE_SIZE {
                    stripe[block] = None;
                } else if let Some(page) = &mut stripe[block] {
                    page.write(start, &[0; PAGE_SIZE][..piece.len()])?;
                }
            }
            Ok(())
        })
    }

    /// Gives every page back. Later calls fail.
    pub fn close(&self) {
        drop(self.client.write().unwrap_or_else(PoisonError::into_inner).take());
    }

    /// Calls `act` with each stripe that the bytes touch, and the rest of what [`pieces`] says of it.
    fn each_stripe(
        &self,
        offset: u64,
        len: usize,
        mut act: impl FnMut(&Client, &mut Stripe, usize, Range<usize>) -> Result<()>,
    ) -> Result<()> {
        let fail = |error: &anyhow::Error| _ = self.failure.set(format!("{error:#}"));
        let client = self.client.read().unwrap_or_else(PoisonError::into_inner);
        let client = client.as_ref().context("the directory is closed")?;
        let visit = |(index, start, part): (usize, _, _)| {
            let stripe = self.stripes.get(index).context("a block is out of range")?;
            let mut stripe = stripe.lock().map_err(|_| anyhow!("a thread has panicked"))?;
            ensure!(self.failure().is_none(), "an earlier call has failed");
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

/// Grabs a page for a write that began then. It outlasts a brief shortage.
fn grab(client: &Client, began: Instant) -> Result<Page> {
    let patience = |error: &Error| if error.is_full() { GRAB_WAIT_MAX } else { TRANSFER_WAIT_MAX };
    loop {
        match client.grab_within(Duration::from_secs(1)) {
            Err(error @ (Error::Empty | Error::Busy(_))) if began.elapsed() < patience(&error) => {
                std::thread::sleep(Duration::from_millis(20));
            }
            result => return result.context("cannot get a page"),
        }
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
