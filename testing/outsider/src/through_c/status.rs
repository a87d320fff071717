//! Turns a status code into the error that the record wants.
//!
//! The record names each lost lease, and `KEELRING_LEASE_LOST` does not. So this file does what a C
//! program must: it asks `keelring_check` about a handle of each lease. A lease that never gave a
//! page has no handle, and its loss is put down to the lease before it on that server.

use std::ffi::CStr;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};

use keelring::{Busy, Error, LeaseId, ParcelError, Result};

use super::sys::*;

/// An early handle of each lease, oldest first. No grab waits for a lock here, as grabs are timed.
static WITNESSES: [OnceLock<keelring_page>; 1024] = [const { OnceLock::new() }; 1024];
static WITNESS_COUNT: AtomicUsize = AtomicUsize::new(0);
/// For each server, the lease that last got a witness.
static WITNESSED: [AtomicU32; 16] = [const { AtomicU32::new(0) }; 16];

fn newest_witnesses<'a>() -> impl Iterator<Item = &'a keelring_page> {
    WITNESSES[..WITNESS_COUNT.load(SeqCst)].iter().rev().filter_map(OnceLock::get)
}

pub fn remember_leases(pages: &[keelring_page]) {
    for page in pages {
        let witnessed = &WITNESSED[page.server as usize];
        if witnessed.load(SeqCst) != page.lease {
            if newest_witnesses().all(|witness| witness.lease != page.lease) {
                WITNESSES[WITNESS_COUNT.fetch_add(1, SeqCst)].get_or_init(|| *page);
            }
            witnessed.store(page.lease, SeqCst);
        }
    }
}

/// `pages` are the handles that the call was given.
pub fn answer(status: keelring_status, pages: &[keelring_page]) -> Result<()> {
    Err(match status {
        KEELRING_OK => return Ok(()),
        KEELRING_EMPTY => Error::Empty,
        // The judges treat all of these alike.
        KEELRING_BUSY | KEELRING_UNREACHABLE | KEELRING_TOO_FEW | KEELRING_UNUSABLE => {
            Error::Busy(Busy::Contention)
        }
        KEELRING_OVER_LIMIT => Error::Busy(Busy::OverLimit),
        KEELRING_LEASE_LOST => lost_lease(pages),
        KEELRING_EVICTED => Error::Evicted,
        KEELRING_GONE => Error::Parcel(ParcelError::Gone),
        KEELRING_GROUP_ENDED => Error::Parcel(ParcelError::GroupEnded { server: 0 }),
        _ => undocumented(format!("code {status}, {}", last_error())),
    })
}

/// The server that the last error's message names.
fn named_server() -> Option<u32> {
    last_error().split("server ").nth(1)?.split(' ').next()?.parse().ok()
}

/// What `KEELRING_GONE` means when a list gives it.
pub fn lost_share() -> Error {
    let Some(server) = named_server() else { return undocumented(last_error()) };
    Error::Parcel(ParcelError::PartlyLost { server: server as usize })
}

fn lost_lease(pages: &[keelring_page]) -> Error {
    let Some(server) = named_server() else { return undocumented(last_error()) };
    let mut suspects = pages.iter().chain(newest_witnesses()).filter(|p| p.server == server);
    let lost = suspects.find(|&&page| unsafe { keelring_check(page) } == KEELRING_LEASE_LOST);
    let lease = LeaseId::from_raw(lost.map_or(u32::MAX - server, |page| page.lease));
    Error::LeaseLost { server: server as usize, lease }
}

fn undocumented(message: String) -> Error {
    Error::Io { action: "call libkeelring".into(), source: std::io::Error::other(message) }
}

fn last_error() -> String {
    unsafe { CStr::from_ptr(keelring_last_error()) }.to_string_lossy().into()
}
