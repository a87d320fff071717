//! Warm grabs and returns neither allocate nor fault, in a library that was loaded by `dlopen`.
//!
//! Either can wait for the kernel's lock on the address space, and on full cores that wait outlasts
//! any deadline. This test counts the causes, because timing the effect would depend on the machine.
//! It has a process to itself, since it replaces `malloc`.

#![cfg(target_env = "gnu")]
#![allow(dead_code, clippy::undocumented_unsafe_blocks)]

use std::cell::Cell;
use std::ffi::{CString, c_char, c_void};
use std::ptr::{null, null_mut};

use keelring::admin::Geometry;
use keelring_ffi::Status::{KEELRING_EMPTY, KEELRING_OK, KEELRING_UNREACHABLE};
use keelring_ffi::{Client, Handle, Options, Status};
use keelring_harness::fixture::{Fixture, TIMEOUT, eventually};

const TIMEOUT_US: u64 = TIMEOUT.as_micros() as u64;
const THREADS: usize = 16;
const HELD: usize = 1 << 15;
const BATCH: usize = 64;

thread_local!(static ALLOCATIONS: Cell<u64> = const { Cell::new(0) });

/// Defines a function in place of glibc's, for the library and for the dynamic loader too.
macro_rules! count_calls {
    ($($name:ident $real:ident($($argument:ident: $type:ty),*);)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> *mut c_void {
            unsafe extern "C" {
                fn $real($($argument: $type),*) -> *mut c_void;
            }
            ALLOCATIONS.set(ALLOCATIONS.get() + 1);
            unsafe { $real($($argument),*) }
        }
    )*};
}

count_calls! {
    malloc __libc_malloc(len: usize);
    calloc __libc_calloc(count: usize, len: usize);
    realloc __libc_realloc(old: *mut c_void, len: usize);
}

/// What a thread did during some calls.
#[derive(Clone, Copy, Debug)]
struct Cost {
    allocations: u64,
    faults: i64,
}

/// Runs `work` on a new thread, so that its first call to the library is counted.
fn cost_of(work: impl FnOnce() + Send) -> Cost {
    let faults = || unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage.ru_minflt + usage.ru_majflt
    };
    let measure = || {
        touch_stack();
        let before = (ALLOCATIONS.get(), faults());
        work();
        Cost { allocations: ALLOCATIONS.get() - before.0, faults: faults() - before.1 }
    };
    std::thread::scope(|scope| scope.spawn(measure).join().unwrap())
}

/// The stack is the caller's memory. The calls may use this much of it.
#[inline(never)]
fn touch_stack() {
    std::hint::black_box(&mut [1_u8; 8192]);
}

struct Library {
    client: *const Client,
    grab: unsafe extern "C" fn(*const Client, u64, *mut Handle) -> Status,
    grab_exact: unsafe extern "C" fn(*const Client, u64, *mut Handle, usize) -> Status,
    give_back: extern "C" fn(Handle) -> Status,
    give_back_all: unsafe extern "C" fn(*const Handle, usize) -> Status,
    last_error: extern "C" fn() -> *const c_char,
}

unsafe impl Sync for Library {}

impl Library {
    fn load(fixture: &Fixture) -> Library {
        type Connect =
            unsafe extern "C" fn(*const c_char, *const Options, *mut *mut Client) -> Status;
        let (file, mut client) = (tempfile::NamedTempFile::new().unwrap(), null_mut());
        fixture.pool.save(file.path()).unwrap();
        let pool = CString::new(file.path().to_str().unwrap()).unwrap();
        let path = std::env::current_exe().unwrap().with_file_name("libkeelring_ffi.so");
        unsafe {
            let library = Box::leak(Box::new(libloading::Library::new(path).unwrap()));
            let connect: Connect = *library.get(b"keelring_connect").unwrap();
            assert_eq!(connect(pool.as_ptr(), null(), &mut client), KEELRING_OK);
            Library {
                client,
                grab: *library.get(b"keelring_grab_within").unwrap(),
                grab_exact: *library.get(b"keelring_grab_exact").unwrap(),
                give_back: *library.get(b"keelring_return").unwrap(),
                give_back_all: *library.get(b"keelring_return_pages").unwrap(),
                last_error: *library.get(b"keelring_last_error").unwrap(),
            }
        }
    }

    fn grab(&self, page: &mut Handle) -> Status {
        unsafe { (self.grab)(self.client, TIMEOUT_US, page) }
    }

    /// Grabs half of the pages one at a time, and half in batches.
    fn fill(&self, pages: &mut [Handle]) {
        let (singles, batches) = pages.split_at_mut(pages.len() / 2);
        singles.iter_mut().for_each(|page| assert_eq!(self.grab(page), KEELRING_OK));
        for batch in batches.chunks_mut(BATCH) {
            let (into, len) = (batch.as_mut_ptr(), batch.len());
            let status = unsafe { (self.grab_exact)(self.client, TIMEOUT_US, into, len) };
            assert_eq!(status, KEELRING_OK);
        }
    }

    fn empty(&self, pages: &[Handle]) {
        let (singles, batches) = pages.split_at(pages.len() / 2);
        singles.iter().for_each(|&page| assert_eq!((self.give_back)(page), KEELRING_OK));
        for batch in batches.chunks(BATCH) {
            assert_eq!(unsafe { (self.give_back_all)(batch.as_ptr(), batch.len()) }, KEELRING_OK);
        }
    }
}

/// No thread may allocate. A few may fault, for reasons other than fresh memory: the first run of
/// some code maps it, and the kernel migrates pages. Each thread has enough pages to fault several
/// times if the library's records were not prepared for it.
#[track_caller]
fn assert_quiet(costs: &[Cost]) {
    assert!(costs.iter().all(|cost| cost.allocations == 0), "{costs:?}");
    assert!(costs.iter().filter(|cost| cost.faults > 0).count() <= costs.len() / 2, "{costs:?}");
}

#[test]
fn new_threads_grab_return_and_are_refused_without_allocating_or_faulting() {
    let mut fixture = Fixture::new(2, Geometry::new((THREADS * HELD / 2) as u32).with_seats(16));
    let library = Library::load(&fixture);
    let mut pages = vec![Handle { serial: 1, ..Handle::default() }; THREADS * HELD];
    // The count does see the library: a thread's first message is allocated by the loader.
    assert!(cost_of(|| _ = (library.last_error)()).allocations > 0);

    let grabs = pages.chunks_mut(HELD).map(|pages| cost_of(|| library.fill(pages)));
    assert_quiet(&grabs.collect::<Vec<_>>());

    let refuse = || assert_eq!(library.grab(&mut Handle::default()), KEELRING_EMPTY);
    assert_quiet(&[(); 6].map(|()| cost_of(refuse)));

    fastrand::shuffle(&mut pages);
    let returns = pages.chunks(HELD).map(|pages| cost_of(|| library.empty(pages)));
    assert_quiet(&returns.collect::<Vec<_>>());

    (0..2).for_each(|server| fixture.stop(server));
    let library = &library;
    let grab = move || unsafe { (library.grab)(library.client, 1000, &mut Handle::default()) };
    eventually(|| (grab() == KEELRING_UNREACHABLE).then_some(()));
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert_quiet(&[(); 6].map(|()| cost_of(|| assert_eq!(grab(), KEELRING_UNREACHABLE))));
}
