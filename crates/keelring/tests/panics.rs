//! Panics on the background threads. A process has only one logger, so these tests have a process
//! of their own.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use keelring::admin::Geometry;
use keelring::{Client, Error, Options};
use keelring_harness::InstrumentedWarden;
use keelring_harness::fixture::{Fixture, TIMEOUT, eventually};
use keelring_verbs::{ConnectError, Fabric, Pending, Session};

/// Panics at every record of a client, as `eprintln!` does when standard error is a closed pipe.
struct Logger(AtomicUsize);

impl log::Log for Logger {
    fn enabled(&self, _: &log::Metadata) -> bool {
        true
    }

    fn log(&self, record: &log::Record) {
        if !record.target().starts_with("keelring_node") {
            self.0.fetch_add(1, SeqCst);
            panic!("failed printing to stderr");
        }
    }

    fn flush(&self) {}
}

/// Panics at the next connection after its flag has been set.
struct Trap(Box<dyn Fabric>, Arc<AtomicBool>);

impl Fabric for Trap {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        assert!(!self.1.swap(false, SeqCst), "a planted bug");
        self.0.connect()
    }
}

fn with_trap(is_set: &Arc<AtomicBool>) -> Options {
    let is_set = is_set.clone();
    let trap = move |_, fabric| Box::new(Trap(fabric, is_set.clone())) as Box<dyn Fabric>;
    Options::default().with_intercept(Some(Arc::new(trap)))
}

fn fixture() -> Fixture {
    Fixture::new(1, Geometry::new(1000).with_seats(16))
}

fn wait_until(mut holds: impl FnMut() -> bool) {
    eventually(|| holds().then_some(()));
}

#[test]
fn a_panic_of_the_logger_costs_no_page() {
    static LOGGER: Logger = Logger(AtomicUsize::new(0));
    log::set_logger(&LOGGER).unwrap();
    log::set_max_level(log::LevelFilter::Info);
    let mut fixture = fixture();
    let client = fixture.client();
    let mut page = client.grab_within(TIMEOUT).unwrap();
    page.write(0, b"precious").unwrap();

    fixture.stop(0);
    wait_until(|| client.stats().servers[0].problem.is_some());
    fixture.restart(0);
    let mut bytes = [0; 8];
    wait_until(|| page.read(0, &mut bytes).is_ok());
    assert_eq!(&bytes, b"precious");
    assert!(LOGGER.0.load(SeqCst) > 0);
    client.close().unwrap();
}

#[test]
fn a_client_whose_driver_has_died_says_so() {
    let (mut fixture, is_set) = (fixture(), Arc::default());
    let client = Client::connect(&fixture.pool, with_trap(&is_set)).unwrap();
    let page = client.grab_within(TIMEOUT).unwrap();

    is_set.store(true, SeqCst);
    fixture.stop(0);
    fixture.restart(0);
    wait_until(|| !page.is_held());
    assert!(matches!(page.read(0, &mut [0; 8]), Err(Error::Closed)));
    assert!(matches!(client.grab_within(TIMEOUT), Err(Error::Closed)));
    assert!(matches!(client.join_group("job", Duration::ZERO), Err(Error::Closed)));
    assert!(client.close().is_err());
}

#[test]
fn a_driver_that_dies_at_once_fails_the_connection() {
    let (fixture, (sender, outcome)) = (fixture(), std::sync::mpsc::channel());
    let (pool, options) = (fixture.pool.clone(), with_trap(&Arc::new(true.into())));
    std::thread::spawn(move || sender.send(Client::connect(&pool, options)));
    assert!(matches!(outcome.recv_timeout(TIMEOUT), Ok(Err(Error::Closed))));
}

#[test]
fn a_warden_replaces_a_thread_that_has_died() {
    let (fixture, is_set) = (fixture(), Arc::new(AtomicBool::new(true)));
    let (options, state) = (with_trap(&is_set), fixture.state_dir());
    let warden = InstrumentedWarden::start_listed(&fixture.pool, options, state).unwrap();
    wait_until(|| warden.stats().servers[0].reachable);
    assert!(!is_set.load(SeqCst));
}
