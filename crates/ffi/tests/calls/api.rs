//! The exported functions, with their pointers filled in.

use std::ffi::{CStr, CString};
use std::ptr::{null, null_mut};

use keelring::admin::Geometry;
use keelring_ffi::Status::*;
use keelring_ffi::*;

use keelring_harness::fixture::{Fixture, TIMEOUT};

pub const TIMEOUT_US: u64 = TIMEOUT.as_micros() as u64;

pub fn pool_of(servers: usize, pages: u32) -> Fixture {
    Fixture::new(servers, Geometry::new(pages).with_seats(16))
}

pub fn governed_pool_of(servers: usize, pages: u32) -> Fixture {
    Fixture::with_warden(servers, Geometry::new(pages).with_seats(16))
}

pub fn last_error() -> String {
    unsafe { CStr::from_ptr(keelring_last_error()) }.to_string_lossy().into()
}

#[track_caller]
pub fn ok(status: Status) {
    assert_eq!(status, KEELRING_OK, "{}", last_error());
}

pub struct C(pub *mut Client);

unsafe impl Sync for C {}

impl C {
    pub fn connect(fixture: &Fixture) -> C {
        C::connect_with(fixture, null()).unwrap()
    }

    pub fn connect_with(fixture: &Fixture, options: *const Options) -> Result<C, Status> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fixture.pool.save(file.path()).unwrap();
        let (path, mut client) = (CString::new(file.path().to_str().unwrap()).unwrap(), null_mut());
        match unsafe { keelring_connect(path.as_ptr(), options, &mut client) } {
            KEELRING_OK => Ok(C(client)),
            failure => Err(failure),
        }
    }

    pub fn try_grab(&self) -> Result<Handle, Status> {
        let mut page = Handle::default();
        match unsafe { keelring_grab_within(self.0, TIMEOUT_US, &mut page) } {
            KEELRING_OK => Ok(page),
            failure => Err(failure),
        }
    }

    pub fn grab(&self, count: usize) -> Vec<Handle> {
        let mut pages = vec![Handle::default(); count];
        ok(unsafe { keelring_grab_exact(self.0, TIMEOUT_US, pages.as_mut_ptr(), count) });
        pages
    }

    pub fn return_confirmed(&self, pages: &[Handle]) -> Status {
        unsafe { keelring_return_confirmed(self.0, TIMEOUT_US, pages.as_ptr(), pages.len()) }
    }

    /// The statistics, once every return is in the ring.
    pub fn flushed(&self) -> Stats {
        ok(unsafe { keelring_flush(self.0, TIMEOUT_US) });
        self.stats()
    }

    pub fn stats(&self) -> Stats {
        let mut stats = Stats { size: size_of::<Stats>(), ..Stats::default() };
        ok(unsafe { keelring_get_stats(self.0, &mut stats) });
        stats
    }

    /// Asserts that every call refuses `bad`, alone and after the pages of `good`, and that those
    /// are then still held and unchanged.
    #[track_caller]
    pub fn assert_refused(&self, good: &[Handle], bad: Handle, expected: Status) {
        good.iter().for_each(|&page| ok(write(page, 1)));
        let batch = [good, &[bad]].concat();
        let (pages, count) = (batch.as_ptr(), batch.len());
        let mut bytes = vec![2_u8; count * KEELRING_PAGE_SIZE];
        let statuses = unsafe {
            [
                keelring_check(bad),
                write(bad, 2),
                read(bad).err().unwrap_or(KEELRING_OK),
                keelring_write_pages(self.0, pages, count, bytes.as_ptr().cast()),
                keelring_read_pages(self.0, pages, count, bytes.as_mut_ptr().cast()),
                keelring_return(bad),
                keelring_return_pages(pages, count),
                self.return_confirmed(&batch),
            ]
        };
        assert_eq!(statuses, [expected; _], "{bad:?}");
        assert!(bytes.iter().all(|&byte| byte == 2));
        good.iter().for_each(|&page| assert_eq!(read(page), Ok(1)));
    }
}

impl Drop for C {
    fn drop(&mut self) {
        ok(unsafe { keelring_close(self.0) });
    }
}

pub fn write(page: Handle, word: u64) -> Status {
    unsafe { keelring_write(page, 0, (&raw const word).cast(), 8) }
}

pub fn read(page: Handle) -> Result<u64, Status> {
    let mut word = 0_u64;
    match unsafe { keelring_read(page, 0, (&raw mut word).cast(), 8) } {
        KEELRING_OK => Ok(word),
        failure => Err(failure),
    }
}

pub fn return_pages(pages: &[Handle]) -> Status {
    unsafe { keelring_return_pages(pages.as_ptr(), pages.len()) }
}
