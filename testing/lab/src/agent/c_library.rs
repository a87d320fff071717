//! Keelring as a C program sees it: `libkeelring.so`, loaded at run time and called through the
//! functions of `keelring.h` alone. The library may therefore come from another build.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, RwLock};
use std::time::Duration;
use std::vec::Drain;

use anyhow::{Context, ensure};
use keelring::{Busy, Error, LeaseId, Options, PAGE_SIZE, Pool, Result};
use keelring_check::PageId;
use keelring_ffi::{self as ffi, Handle};

use super::{Allocator, Counters};

/// The library may come from a later build, whose codes [`ffi::Status`] does not have.
type Status = c_int;
const OK: Status = ffi::Status::KEELRING_OK as Status;
const EMPTY: Status = ffi::Status::KEELRING_EMPTY as Status;
const BUSY: Status = ffi::Status::KEELRING_BUSY as Status;
const UNREACHABLE: Status = ffi::Status::KEELRING_UNREACHABLE as Status;
const TOO_FEW: Status = ffi::Status::KEELRING_TOO_FEW as Status;
const OVER_LIMIT: Status = ffi::Status::KEELRING_OVER_LIMIT as Status;
const EVICTED: Status = ffi::Status::KEELRING_EVICTED as Status;
const LEASE_LOST: Status = ffi::Status::KEELRING_LEASE_LOST as Status;

/// A deferred return passes at most this many handles in one call.
const RETURN_PAGES_MAX: usize = 256;

/// The size of the first version of `keelring_options`, which every library accepts.
const OPTIONS_LEN: usize = std::mem::offset_of!(ffi::Options, linger_us) + size_of::<u64>();

type Client = *const ffi::Client;

macro_rules! functions {
    ($($name:ident($($argument:ty),*);)*) => {
        /// The functions of `keelring.h` that the load needs.
        struct Functions {
            $($name: unsafe extern "C" fn($($argument),*) -> Status,)*
            keelring_last_error: extern "C" fn() -> *const c_char,
        }

        // The compiler holds each signature against the library's source.
        $(const _: unsafe extern "C" fn($($argument),*) -> ffi::Status = ffi::$name;)*
        const _: extern "C" fn() -> *const c_char = ffi::keelring_last_error;

        impl Functions {
            /// The library stays loaded until the process ends.
            fn load(path: &Path) -> Result<Self, libloading::Error> {
                // SAFETY: the workload names this file as libkeelring, which has no initialiser.
                let library = Box::leak(Box::new(unsafe { libloading::Library::new(path) }?));
                // SAFETY: each signature is the one in the header.
                unsafe {
                    let keelring_last_error = *library.get(b"keelring_last_error")?;
                    $(let $name = *library.get(stringify!($name).as_bytes())?;)*
                    Ok(Self { $($name,)* keelring_last_error })
                }
            }
        }
    };
}

functions! {
    keelring_default_options(*mut ffi::Options);
    keelring_connect(*const c_char, *const ffi::Options, *mut *mut ffi::Client);
    keelring_close(*mut ffi::Client);
    keelring_grab_within(Client, u64, *mut Handle);
    keelring_grab_exact(Client, u64, *mut Handle, usize);
    keelring_grab_up_to(Client, u64, *mut Handle, usize, *mut usize);
    keelring_return(Handle);
    keelring_return_pages(*const Handle, usize);
    keelring_return_confirmed(Client, u64, *const Handle, usize);
    keelring_flush(Client, u64);
    keelring_check(Handle);
    keelring_read(Handle, usize, *mut c_void, usize);
    keelring_write(Handle, usize, *const c_void, usize);
    keelring_read_pages(Client, *const Handle, usize, *mut c_void);
    keelring_write_pages(Client, *const Handle, usize, *const c_void);
    keelring_get_stats(Client, *mut ffi::Stats);
}

/// The leases that calls have reported lost, each as its server and number.
static LOST: RwLock<Vec<(u32, u32)>> = RwLock::new(Vec::new());

thread_local! {
    /// Losses that this thread learned of, and has not yet passed on as an error.
    static UNREPORTED: RefCell<Vec<Error>> = const { RefCell::new(Vec::new()) };
}

/// One process's connection through the C library.
///
/// A grab is timed together with its look at `sampled`. That field begins close to `client` and `c`,
/// so the look adds no walk of the page tables to the library's time.
#[repr(C, align(64))]
pub(super) struct CLibrary {
    client: Client,
    c: Functions,
    /// For each server, the lease that last got a sample.
    sampled: [AtomicU64; Pool::SERVERS_MAX],
    /// A handle from each lease that has given a page and is not known to be lost. A status code
    /// does not say which lease was lost, so `keelring_check` is asked about each of these.
    samples: Mutex<Vec<Handle>>,
}

// SAFETY: the header lets any thread make any call on a client.
unsafe impl Sync for CLibrary {}

impl CLibrary {
    /// Connects with the library's own options, except where `options` differ from our defaults.
    pub(super) fn connect(
        library: &Path,
        pool_file: &Path,
        options: &Options,
    ) -> anyhow::Result<Self> {
        let c = Functions::load(library).with_context(|| {
            let remedy = "build it with `cargo build --release`, or set clients.library";
            format!("cannot load {}; {remedy}", library.display())
        })?;
        let (name, pool_file) =
            (CString::new(&*options.name)?, CString::new(pool_file.as_os_str().as_bytes())?);
        let mut client = std::ptr::null_mut();
        // SAFETY: the struct has only numbers and pointers.
        let mut chosen = ffi::Options { size: OPTIONS_LEN, ..unsafe { std::mem::zeroed() } };
        // SAFETY: the struct is as large as it says.
        let mut status = unsafe { (c.keelring_default_options)(&mut chosen) };
        chosen.name = name.as_ptr();
        let shipped = Options::default().policy;
        if options.policy.reserve != shipped.reserve {
            chosen.reserve_us = micros(options.policy.reserve);
        }
        if options.policy.linger != shipped.linger {
            chosen.linger_us = micros(options.policy.linger);
        }
        if status == OK {
            // SAFETY: every pointer is to a local that outlives the call.
            status = unsafe { (c.keelring_connect)(pool_file.as_ptr(), &chosen, &mut client) };
        }
        let sampled = [const { AtomicU64::new(u64::MAX) }; _];
        let library = Self { c, client, samples: Mutex::default(), sampled };
        ensure!(status == OK, "{}", library.last_error());
        Ok(library)
    }

    /// Calls `grab` with room for `count` handles, and appends as many as it says that it wrote.
    #[inline]
    fn append(
        &self,
        count: usize,
        into: &mut Vec<Handle>,
        grab: impl FnOnce(*mut Handle, &mut usize) -> Status,
    ) -> Result<usize> {
        into.reserve(count);
        let (had, mut got) = (into.len(), count);
        self.result(grab(into.spare_capacity_mut().as_mut_ptr().cast(), &mut got))?;
        // SAFETY: a grab that succeeds has written `got` handles, and at most `count`.
        unsafe { into.set_len(had + got.min(count)) };
        for page in &into[had..] {
            let sampled = &self.sampled[page.server as usize % Pool::SERVERS_MAX];
            if sampled.load(Relaxed) != u64::from(page.lease) {
                self.samples().push(*page);
                sampled.store(page.lease.into(), Relaxed);
            }
        }
        Ok(got)
    }

    #[inline]
    fn result(&self, status: Status) -> Result<()> {
        if status == OK { Ok(()) } else { Err(self.error(status)) }
    }

    #[cold]
    fn error(&self, status: Status) -> Error {
        match status {
            EMPTY => Error::Empty,
            BUSY => Error::Busy(Busy::Contention),
            UNREACHABLE => Error::Busy(Busy::Unreachable(Default::default())),
            OVER_LIMIT => Error::Busy(Busy::OverLimit),
            EVICTED => Error::Evicted,
            TOO_FEW => Error::Busy(Busy::TooFew),
            LEASE_LOST => {
                self.find_losses();
                // If no lease is newly lost, a sibling has reported the loss, or no worker ever had
                // a page of that lease.
                self.next_loss().unwrap_or(Error::Busy(Busy::Contention))
            }
            _ => panic!("libkeelring failed with status {status}: {}", self.last_error()),
        }
    }

    /// Moves every lease that is lost from `samples` to [`LOST`] and [`UNREPORTED`].
    fn find_losses(&self) {
        // SAFETY: the call accepts any handle.
        let is_lost = |page: &mut Handle| unsafe { (self.c.keelring_check)(*page) } == LEASE_LOST;
        for Handle { server, lease, .. } in self.samples().extract_if(.., is_lost) {
            LOST.write().expect("pushing does not panic").push((server, lease));
            let loss =
                Error::LeaseLost { server: server as usize, lease: LeaseId::from_raw(lease) };
            UNREPORTED.with_borrow_mut(|losses| losses.push(loss));
        }
    }

    /// Returns pages without waiting, and leaves out those whose lease is lost.
    fn return_slice(&self, pages: &[Handle]) {
        // SAFETY: the pointer and the length are a slice's, and the calls accept any handle.
        let status = unsafe {
            match pages {
                [page] => (self.c.keelring_return)(*page),
                _ => (self.c.keelring_return_pages)(pages.as_ptr(), pages.len()),
            }
        };
        match (status, pages.len()) {
            (OK, _) => {}
            (LEASE_LOST, 1) => self.find_losses(),
            // One lost page fails the whole call.
            (LEASE_LOST, _) => pages.chunks(1).for_each(|page| self.return_slice(page)),
            _ => panic!("libkeelring refused a return: {}", self.last_error()),
        }
    }

    fn samples(&self) -> MutexGuard<'_, Vec<Handle>> {
        self.samples.lock().expect("nobody panics with the samples")
    }

    fn last_error(&self) -> String {
        // SAFETY: the text is never null, and lasts until this thread's next failure.
        unsafe { CStr::from_ptr((self.c.keelring_last_error)()) }.to_string_lossy().into()
    }
}

impl Allocator for CLibrary {
    type Page = Handle;

    #[inline]
    fn id(page: &Handle) -> PageId {
        PageId { server: page.server, index: page.index }
    }

    #[inline]
    fn lease(page: &Handle) -> u32 {
        page.lease
    }

    /// `keelring_check` would count as being told of a loss, and nobody would record that.
    fn is_held(page: &Handle) -> bool {
        !LOST.read().expect("pushing does not panic").contains(&(page.server, page.lease))
    }

    #[inline]
    fn grab(&self, count: usize, deadline: Duration, into: &mut Vec<Handle>) -> Result<()> {
        let (c, deadline) = (&self.c, micros(deadline));
        // SAFETY: the client is open, and `pages` has room for `count` handles.
        let grab = |pages, _: &mut usize| unsafe {
            match count {
                1 => (c.keelring_grab_within)(self.client, deadline, pages),
                _ => (c.keelring_grab_exact)(self.client, deadline, pages, count),
            }
        };
        self.append(count, into, grab).map(drop)
    }

    fn grab_up_to(
        &self,
        count: usize,
        deadline: Duration,
        into: &mut Vec<Handle>,
    ) -> Result<usize> {
        // SAFETY: the client is open, and `pages` has room for `count` handles.
        self.append(count, into, |pages, got| unsafe {
            (self.c.keelring_grab_up_to)(self.client, micros(deadline), pages, count, got)
        })
    }

    fn return_deferred(&self, pages: Drain<'_, Handle>) {
        let is_none_lost = LOST.read().expect("pushing does not panic").is_empty();
        let pages = match is_none_lost {
            true => Cow::Borrowed(pages.as_slice()),
            false => pages.as_slice().iter().copied().filter(Self::is_held).collect(),
        };
        pages.chunks(RETURN_PAGES_MAX).for_each(|pages| self.return_slice(pages));
    }

    fn return_confirmed(
        &self,
        pages: impl Iterator<Item = Handle>,
        deadline: Duration,
    ) -> Result<()> {
        let pages: Vec<Handle> = pages.collect();
        let confirm = self.c.keelring_return_confirmed;
        // SAFETY: the client is open, and the pointer and the length are a slice's.
        let status = unsafe { confirm(self.client, micros(deadline), pages.as_ptr(), pages.len()) };
        if status == LEASE_LOST {
            // The other leases' pages may or may not have been returned. A repeat does no harm.
            // SAFETY: the call accepts any handle.
            pages.iter().for_each(|page| _ = unsafe { (self.c.keelring_return)(*page) });
        }
        self.result(status)
    }

    fn flush(&self, deadline: Duration) -> Result<()> {
        // SAFETY: the client is open.
        self.result(unsafe { (self.c.keelring_flush)(self.client, micros(deadline)) })
    }

    fn next_loss(&self) -> Option<Error> {
        UNREPORTED.with_borrow_mut(Vec::pop)
    }

    fn write(&self, page: &mut Handle, from: &[u8]) -> Result<()> {
        // SAFETY: the pointer and the length are a slice's.
        self.result(unsafe { (self.c.keelring_write)(*page, 0, from.as_ptr().cast(), from.len()) })
    }

    fn read(&self, page: &Handle, into: &mut [u8]) -> Result<()> {
        // SAFETY: the pointer and the length are a slice's.
        let status =
            unsafe { (self.c.keelring_read)(*page, 0, into.as_mut_ptr().cast(), into.len()) };
        if status != LEASE_LOST {
            return self.result(status);
        }
        self.find_losses();
        Err(Error::LeaseLost { server: page.server as usize, lease: LeaseId::from_raw(page.lease) })
    }

    fn write_pages(&self, pages: &mut [Handle], from: &[u8]) -> Result<()> {
        assert_eq!(from.len(), pages.len() * PAGE_SIZE);
        let write = self.c.keelring_write_pages;
        // SAFETY: the client is open, and `from` has a page for each handle.
        self.result(unsafe {
            write(self.client, pages.as_ptr(), pages.len(), from.as_ptr().cast())
        })
    }

    fn read_pages(&self, pages: &[Handle], into: &mut [u8]) -> Result<()> {
        assert_eq!(into.len(), pages.len() * PAGE_SIZE);
        let read = self.c.keelring_read_pages;
        // SAFETY: the client is open, and `into` has a page for each handle.
        self.result(unsafe {
            read(self.client, pages.as_ptr(), pages.len(), into.as_mut_ptr().cast())
        })
    }

    fn counters(&self) -> Counters {
        // An older library leaves the fields that it does not know at zero.
        // SAFETY: the struct has only numbers.
        let mut stats =
            ffi::Stats { size: size_of::<ffi::Stats>(), ..unsafe { std::mem::zeroed() } };
        // SAFETY: the client is open, and the struct is as large as it says.
        let status = unsafe { (self.c.keelring_get_stats)(self.client, &mut stats) };
        assert_eq!(status, OK, "{}", self.last_error());
        let ffi::Stats { returned, reused, atomics, round_trips, cold_grabs, reserved, .. } = stats;
        Counters { returned, reused, atomics, round_trips, cold_grabs, reserved }
    }

    fn close(self) -> Result<()> {
        // SAFETY: the client is open, and owning `self` shows that no other call is running.
        self.result(unsafe { (self.c.keelring_close)(self.client.cast_mut()) })
    }
}

#[inline]
fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}
