//! What a client tells the program's logger. A process has only one, so these tests take turns.

#[path = "client/bad_link.rs"]
#[allow(dead_code, reason = "the other troubles are for the client's tests")]
mod bad_link;

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use keelring::Client;
use keelring::parts::LogQueue;
use keelring_harness::fixture::{Fixture, TIMEOUT, eventually, short_leased};
use keelring_protocol::layout::Geometry;

use bad_link::Trouble;

/// Collects the clients' records, and blocks while a test has locked them.
struct Logger(Mutex<Vec<String>>);

static LOGGER: Logger = Logger(Mutex::new(Vec::new()));

impl log::Log for Logger {
    fn enabled(&self, _: &log::Metadata) -> bool {
        true
    }

    fn log(&self, record: &log::Record) {
        if !record.target().starts_with("keelring_node") {
            lock(&self.0).push(record.args().to_string());
        }
    }

    fn flush(&self) {}
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn take_turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    let turn = lock(&TURN);
    _ = log::set_logger(&LOGGER);
    log::set_max_level(log::LevelFilter::Warn);
    forget_records();
    turn
}

fn forget_records() {
    LogQueue::drain();
    lock(&LOGGER.0).clear();
}

#[test]
fn a_blocked_logger_costs_no_page_and_no_record() {
    let _turn = take_turn();
    let mut fixture = Fixture::with_warden(1, short_leased(4096));
    forget_records();
    let client = fixture.client();
    let mut page = client.grab_within(TIMEOUT).unwrap();
    page.write(0, b"precious").unwrap();

    let blocked = lock(&LOGGER.0);
    fixture.stop(0);
    eventually(|| client.stats().servers[0].problem.is_some().then_some(()));
    fixture.restart(0);
    // This outlasts a lease.
    std::thread::sleep(Duration::from_secs(8));
    let mut bytes = [0; 8];
    page.read(0, &mut bytes).unwrap();
    assert_eq!((&bytes, client.stats().leases_lost), (b"precious", 0));

    drop(blocked);
    eventually(|| lock(&LOGGER.0).iter().any(|it| it.starts_with("server 0")).then_some(()));
}

#[test]
fn a_close_whose_last_reply_is_lost_reports_no_lost_lease() {
    let _turn = take_turn();
    let fixture = Fixture::new(1, Geometry::new(4096));
    // The warden that the format needed has warned of the blank region.
    forget_records();
    let client = Client::connect(&fixture.pool, bad_link::options(Trouble::LastReplyLost)).unwrap();
    let _held = client.grab_within(TIMEOUT).unwrap();
    client.close().unwrap();
    fixture.assert_all_free();
    eventually(|| lock(&LOGGER.0).first().map(drop));
    LogQueue::drain();
    let log = lock(&LOGGER.0);
    assert!(log.len() == 1 && log[0].contains("the reply was lost"), "{log:?}");
}
