//! Calls that take longer than their callers wait.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelring::admin::Geometry;
use keelring::{Client, Error, Options};
use keelring_harness::fixture::{Fixture, eventually};
use keelring_harness::intercept::{Interceptor, intercepted};
use keelring_verbs::{InDoubt, Pending, Replies, Session, WorkList};

/// Well over a deadline of 1 s.
const DELAY: Duration = Duration::from_secs(4);

/// Counts the reads of the parcel table and of its parts, and holds their replies back.
struct SlowTable(Arc<AtomicUsize>);

impl Interceptor for SlowTable {
    type SessionState = ();

    fn post<'a>(
        &'a self,
        (): &'a (),
        inner: &'a dyn Session,
        work: WorkList,
    ) -> Pending<'a, Result<Replies, InDoubt>> {
        if work.labels() != ["parcel.read"] {
            return inner.post(work);
        }
        self.0.fetch_add(1, Relaxed);
        let replies = inner.post(work);
        Box::pin(async {
            keelring_verbs::event_loop::sleep(DELAY).await;
            replies.await
        })
    }
}

#[test]
fn lists_that_have_timed_out_read_no_more() {
    let fixture = Fixture::with_warden(1, Geometry::new(64).with_seats(4));
    let reads = Arc::new(AtomicUsize::new(0));
    let counter = reads.clone();
    let intercept = move |_, fabric| intercepted(fabric, SlowTable(counter.clone()));
    let options = Options::default()
        .with_transfer_deadline(Duration::from_secs(1))
        .with_intercept(Some(Arc::new(intercept)));
    let client = Client::connect(&fixture.pool, options).unwrap();
    let group = eventually(|| client.join_group("job", Duration::from_secs(60)).ok());
    eventually(|| group.put(b"key", b"bytes").ok());

    // The list is waiting for the table, and would read the parcel's root next.
    assert!(matches!(group.list(), Err(Error::Busy(_))));
    let before = reads.load(Relaxed);
    std::thread::sleep(DELAY);
    assert_eq!(reads.load(Relaxed), before);
}

#[test]
fn a_close_does_not_blame_its_own_lateness_on_the_server() {
    let fixture = Fixture::new(1, crate::small(100));
    let options = crate::bad_link::options(crate::bad_link::Trouble::LateHiccup);
    let client = Client::connect(&fixture.pool, options).unwrap();
    let _held = client.grab_within(keelring_harness::fixture::TIMEOUT).unwrap();
    client.close().unwrap();
    fixture.assert_all_free();
}
