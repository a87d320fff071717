//! More calls than a client's link can carry.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelring::admin::Geometry;
use keelring::{Busy, Client, Error, Options};
use keelring_harness::fixture::Fixture;
use keelring_harness::intercept::{Interceptor, intercepted};
use keelring_verbs::{InDoubt, Pending, Replies, Session, WorkList};

/// Counts the reads of the parcel table. The last of each read's pieces takes a fifth of a second.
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
            tokio::time::sleep(Duration::from_millis(200)).await;
            replies.await
        })
    }
}

#[test]
fn lists_that_have_timed_out_read_no_more() {
    // A table of 32 MiB takes a list over 6 s.
    let fixture = Fixture::new(1, Geometry::new(64).with_seats(4).with_parcel_slots(1 << 22));
    let reads = Arc::new(AtomicUsize::new(0));
    let counter = reads.clone();
    let intercept = move |_, fabric| intercepted(fabric, SlowTable(counter.clone()));
    let options = Options::default()
        .with_transfer_deadline(Duration::from_secs(1))
        .with_intercept(Some(Arc::new(intercept)));
    let client = Client::connect(&fixture.pool, options).unwrap();
    let group =
        keelring_harness::fixture::eventually(|| client.join_group("job", Duration::ZERO).ok());
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| assert!(matches!(group.list(), Err(Error::Busy(Busy::TimedOut)))));
        }
    });
    // The background thread starts calls in order, so it has seen the deadlines when this one ends.
    client.join_group("next", Duration::ZERO).ok();
    let before = reads.load(Relaxed);
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(reads.load(Relaxed), before);
}
