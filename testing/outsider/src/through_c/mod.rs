//! The part of the Rust API that the checkers call, made of the calls in `keelring.h`.
//!
//! With the feature `c`, this module takes the place of the crate `keelring`, so that the same
//! workers and judges check the installed `libkeelring.so`. It only translates: it never retries,
//! and it never hides a failure. Errors, lease numbers and references are the crate's plain values.
#![allow(
    clippy::undocumented_unsafe_blocks,
    reason = "each block calls C with live pointers and their lengths, as the header asks"
)]

mod parcels;
mod status;
mod streams;
mod transfers;
#[allow(dead_code, non_camel_case_types, clippy::all)]
mod sys {
    include!(concat!(env!("OUT_DIR"), "/keelring.rs"));
}

use std::cell::RefCell;
use std::collections::HashSet;
use std::ffi::CString;
use std::mem::ManuallyDrop;
use std::path::Path;
use std::ptr;
use std::time::Duration;

use keelring::{Error, LeaseId, Options, Result, StoreOptions};

pub use self::parcels::{Group, Listed};
use self::status::{answer, remember_leases};
pub use self::streams::Stream;
use self::sys::*;
pub use self::transfers::{ReadRange, WriteRange};

pub const NAME: &str = "the C library";

pub struct Client(*mut keelring_client);

// Any thread may make any call.
unsafe impl Send for Client {}
unsafe impl Sync for Client {}

#[repr(transparent)]
pub struct Page(keelring_page);

thread_local! {
    static UNHEARD: RefCell<HashSet<(usize, LeaseId)>> = RefCell::default();
}

/// The losses that this thread's deferred returns have reported since it last asked. In C a return
/// can be the call that tells of a lost lease, and a `drop` cannot pass that on.
pub fn told_by_returns() -> Vec<Error> {
    UNHEARD.take().into_iter().map(|(server, lease)| Error::LeaseLost { server, lease }).collect()
}

fn give_back(handle: keelring_page) -> keelring_status {
    let status = unsafe { keelring_return(handle) };
    if status == KEELRING_LEASE_LOST {
        let lost = (handle.server as usize, LeaseId::from_raw(handle.lease));
        UNHEARD.with_borrow_mut(|unheard| unheard.insert(lost));
    }
    status
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

/// The copies of `wanted`, and otherwise C's defaults.
fn store_options(wanted: StoreOptions) -> keelring_store_options {
    let size = size_of::<keelring_store_options>();
    let mut options = keelring_store_options { size, ..<_>::default() };
    assert_eq!(unsafe { keelring_default_store_options(&mut options) }, KEELRING_OK);
    keelring_store_options { copies: wanted.copies.into(), ..options }
}

/// The handles of pages that a call is about to spend.
fn into_handles(pages: Vec<Page>) -> Vec<keelring_page> {
    pages.into_iter().map(|page| ManuallyDrop::new(page).0).collect()
}

fn handles(pages: &[Page]) -> &[keelring_page] {
    unsafe { std::slice::from_raw_parts(pages.as_ptr().cast(), pages.len()) }
}

/// Connects with the name and the transfer deadline of `wanted`, and otherwise with C's defaults.
pub fn connect(pool: &Path, wanted: Options) -> Result<Client> {
    let pool = CString::new(pool.as_os_str().as_encoded_bytes()).unwrap();
    let name = CString::new(wanted.name).unwrap();
    let mut options = keelring_options { size: size_of::<keelring_options>(), ..<_>::default() };
    answer(unsafe { keelring_default_options(&mut options) }, &[])?;
    options.name = name.as_ptr();
    options.transfer_deadline_us = micros(wanted.transfer_deadline);
    let mut client = ptr::null_mut();
    answer(unsafe { keelring_connect(pool.as_ptr(), &options, &mut client) }, &[])?;
    Ok(Client(client))
}

impl Client {
    pub fn open(pool: impl AsRef<Path>) -> Result<Client> {
        connect(pool.as_ref(), Options::default())
    }

    pub fn close(self) -> Result<()> {
        answer(unsafe { keelring_close(ManuallyDrop::new(self).0) }, &[])
    }

    pub fn grab(&self) -> Result<Page> {
        let mut handle = keelring_page::default();
        answer(unsafe { keelring_grab(self.0, &mut handle) }, &[])?;
        remember_leases(&[handle]);
        Ok(Page(handle))
    }

    pub fn grab_exact(&self, count: usize, deadline: Duration, into: &mut Vec<Page>) -> Result<()> {
        let grab = |end| unsafe { keelring_grab_exact(self.0, micros(deadline), end, count) };
        extend(into, count, |end| (grab(end), count))
    }

    pub fn grab_up_to(&self, count: usize, deadline: Duration, into: &mut Vec<Page>) -> Result<()> {
        extend(into, count, |end| {
            let mut got = 0;
            (unsafe { keelring_grab_up_to(self.0, micros(deadline), end, count, &mut got) }, got)
        })
    }

    pub fn return_confirmed(&self, pages: Vec<Page>, deadline: Duration) -> Result<()> {
        let pages = into_handles(pages);
        let status = unsafe {
            keelring_return_confirmed(self.0, micros(deadline), pages.as_ptr(), pages.len())
        };
        let result = answer(status, &pages);
        if status == KEELRING_LEASE_LOST {
            // The handles may or may not be spent, and the header says to return each again.
            pages.into_iter().for_each(|page| _ = give_back(page));
        }
        result
    }

    pub fn flush(&self, deadline: Duration) -> Result<()> {
        answer(unsafe { keelring_flush(self.0, micros(deadline)) }, &[])
    }
}

/// Lets a grab write up to `room` handles behind the end of `pages`. It says how many it wrote.
fn extend(
    pages: &mut Vec<Page>,
    room: usize,
    grab: impl FnOnce(*mut keelring_page) -> (keelring_status, usize),
) -> Result<()> {
    pages.reserve(room);
    let (status, got) = grab(pages.spare_capacity_mut().as_mut_ptr().cast());
    answer(status, &[])?;
    assert!(got <= room, "a grab gave more pages than were asked for");
    let before = pages.len();
    unsafe { pages.set_len(before + got) };
    remember_leases(handles(&pages[before..]));
    Ok(())
}

impl Drop for Client {
    fn drop(&mut self) {
        unsafe { keelring_close(self.0) };
    }
}

impl Page {
    pub fn server(&self) -> usize {
        self.0.server as usize
    }

    pub fn index(&self) -> u32 {
        self.0.index
    }

    pub fn lease(&self) -> LeaseId {
        LeaseId::from_raw(self.0.lease)
    }
}

impl Drop for Page {
    /// A good handle that is refused ends the process, which the judge counts as a violation.
    fn drop(&mut self) {
        let status = give_back(self.0);
        if ![KEELRING_OK, KEELRING_LEASE_LOST, KEELRING_EVICTED].contains(&status) {
            eprintln!("the return of {:?} failed: {:?}", self.0, answer(status, &[]));
            std::process::abort();
        }
    }
}
