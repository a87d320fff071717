//! What a grab costs through the static and the shared library, beside one through Rust.
//!
//! `cargo bench -p keelring-ffi --bench grab`. Each thread holds many pages from three clients, one of each kind.
//! In turn, it returns a random few to each, and grabs as many. The turns are short, so noise falls
//! on all alike. The figures are the median turn's, which is one that the reserve served.

use std::ffi::{CString, c_char};
use std::hint::black_box;
use std::ptr::{null, null_mut};
use std::time::{Duration, Instant};

use keelring::admin::Geometry;
use keelring::{Client, Page};
use keelring_ffi::{self as ffi, Handle, Status};
use keelring_harness::fixture::{Fixture, TIMEOUT};

const TURNS: usize = 3000;
const TURN_LEN: usize = 256;

/// The rest between turns, in which the reserves are refilled.
const REST: Duration = Duration::from_micros(500);

trait Side: Sync {
    type Page;
    /// Appends a page, unless the grab is refused.
    fn grab(&self, into: &mut Vec<Self::Page>);
    fn grab_exact(&self, count: usize, into: &mut Vec<Self::Page>);
    fn give_back(&self, page: Self::Page);
}

impl Side for Client {
    type Page = Page;

    fn grab(&self, into: &mut Vec<Page>) {
        if let Ok(page) = self.grab() {
            into.push(page);
        }
    }

    fn grab_exact(&self, count: usize, into: &mut Vec<Page>) {
        self.grab_exact(count, TIMEOUT, into).unwrap();
    }

    fn give_back(&self, page: Page) {
        drop(page);
    }
}

/// The exported functions, called through pointers so that none is inlined.
struct C {
    client: *const ffi::Client,
    grab: unsafe extern "C" fn(*const ffi::Client, *mut Handle) -> Status,
    grab_exact: unsafe extern "C" fn(*const ffi::Client, u64, *mut Handle, usize) -> Status,
    give_back: extern "C" fn(Handle) -> Status,
}

// SAFETY: any thread may use a client.
unsafe impl Sync for C {}

type Connect =
    unsafe extern "C" fn(*const c_char, *const ffi::Options, *mut *mut ffi::Client) -> Status;

impl C {
    fn linked(fixture: &Fixture) -> C {
        black_box(C {
            client: C::connect(fixture, ffi::keelring_connect),
            grab: ffi::keelring_grab,
            grab_exact: ffi::keelring_grab_exact,
            give_back: ffi::keelring_return,
        })
    }

    fn loaded(fixture: &Fixture) -> C {
        let path = std::env::current_exe().unwrap().with_file_name("libkeelring_ffi.so");
        // SAFETY: the types are those of the header, and the library is never unloaded.
        unsafe {
            let library = Box::leak(Box::new(libloading::Library::new(path).unwrap()));
            C {
                client: C::connect(fixture, *library.get(b"keelring_connect").unwrap()),
                grab: *library.get(b"keelring_grab").unwrap(),
                grab_exact: *library.get(b"keelring_grab_exact").unwrap(),
                give_back: *library.get(b"keelring_return").unwrap(),
            }
        }
    }

    fn connect(fixture: &Fixture, connect: Connect) -> *const ffi::Client {
        let (file, mut client) = (tempfile::NamedTempFile::new().unwrap(), null_mut());
        fixture.pool.save(file.path()).unwrap();
        let path = CString::new(file.path().to_str().unwrap()).unwrap();
        // SAFETY: the pointers are valid.
        assert_eq!(unsafe { connect(path.as_ptr(), null(), &mut client) }, Status::KEELRING_OK);
        client
    }
}

impl Side for C {
    type Page = Handle;

    fn grab(&self, into: &mut Vec<Handle>) {
        into.reserve(1);
        // SAFETY: there is room, and a grab that succeeds fills it.
        unsafe {
            if (self.grab)(self.client, into.as_mut_ptr().add(into.len())) == Status::KEELRING_OK {
                into.set_len(into.len() + 1);
            }
        }
    }

    fn grab_exact(&self, count: usize, into: &mut Vec<Handle>) {
        into.reserve(count);
        // SAFETY: there is room, and a grab that succeeds fills it.
        unsafe {
            let room = into.as_mut_ptr().add(into.len());
            let status = (self.grab_exact)(self.client, TIMEOUT.as_micros() as u64, room, count);
            assert_eq!(status, Status::KEELRING_OK);
            into.set_len(into.len() + count);
        }
    }

    fn give_back(&self, page: Handle) {
        assert_eq!((self.give_back)(page), Status::KEELRING_OK);
    }
}

/// One thread's pages from one side, and the nanoseconds a page that each of its turns took.
struct Player<'a, S: Side> {
    side: &'a S,
    held: Vec<S::Page>,
    grabs: Vec<f64>,
    returns: Vec<f64>,
}

impl<'a, S: Side> Player<'a, S> {
    fn new(side: &'a S, hold: usize) -> Self {
        let mut held = Vec::new();
        side.grab_exact(hold, &mut held);
        Player { side, held, grabs: Vec::new(), returns: Vec::new() }
    }

    fn turn(&mut self, batch: usize) {
        let (side, held) = (self.side, &mut self.held);
        let hold = held.len();
        let pick = |_| held.swap_remove(fastrand::usize(..held.len()));
        let leaving: Vec<_> = (0..TURN_LEN).map(pick).collect();
        self.returns.push(timed(|| leaving.into_iter().for_each(|page| side.give_back(page))));
        self.grabs.push(timed(|| {
            while held.len() < hold {
                if batch == 1 { side.grab(held) } else { side.grab_exact(batch, held) }
            }
        }));
        std::thread::sleep(REST);
    }

    fn finish(self) -> [Vec<f64>; 2] {
        self.held.into_iter().for_each(|page| self.side.give_back(page));
        [self.grabs, self.returns]
    }
}

fn timed(work: impl FnOnce()) -> f64 {
    let began = Instant::now();
    work();
    began.elapsed().as_nanos() as f64 / TURN_LEN as f64
}

fn main() {
    let fixture = Fixture::new(4, Geometry::new(1 << 19).with_seats(16));
    let (rust, libraries) = (fixture.client(), [C::linked(&fixture), C::loaded(&fixture)]);
    println!("ns a page            | grab                            | return");
    println!("threads   held batch{0}{0}", " |  Rust       static       shared");
    for (threads, held, batch) in
        [(1, 4_000, 1), (1, 400_000, 1), (4, 4_000, 1), (4, 400_000, 1), (1, 400_000, 64)]
    {
        let play = || {
            let mut rust = Player::new(&rust, held / threads);
            let mut players = libraries.each_ref().map(|c| Player::new(c, held / threads));
            for _ in 0..TURNS {
                rust.turn(batch);
                players.iter_mut().for_each(|player| player.turn(batch));
            }
            let [linked, loaded] = players.map(Player::finish);
            [rust.finish(), linked, loaded]
        };
        let times: Vec<_> = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..threads).map(|_| scope.spawn(play)).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        print!("{threads:7} {held:6} {batch:5}");
        for call in 0..2 {
            let [rust, libraries @ ..] = [0, 1, 2].map(|side| {
                let mut all: Vec<_> = times.iter().flat_map(|time| &time[side][call]).collect();
                all.sort_by(|a, b| a.total_cmp(b));
                all[all.len() / 2]
            });
            print!(" | {rust:5.1}");
            libraries.iter().for_each(|c| print!(" {c:5.1} {:5.2}x", *c / rust));
        }
        println!();
    }
}
