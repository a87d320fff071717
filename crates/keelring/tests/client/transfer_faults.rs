//! Reads and writes when a channel, a worker or a server misbehaves.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Barrier, mpsc};
use std::thread::{scope, sleep};
use std::time::Duration;

use keelring::{Busy, Client, Error, Intercept, PAGE_SIZE, Page, ReadRange, Result, WriteRange};
use keelring_harness::intercept::{
    ChannelInterceptor, Interceptor, intercepted, intercepted_channels,
};
use keelring_verbs::channel::{Channel, ChannelError, ChannelOpener, Direction, Extent, Progress};
use keelring_verbs::{InDoubt, Pending, Replies, Session, WorkList};

use crate::small;
use keelring_harness::fixture::{Fixture, TIMEOUT, drain, eventually};

/// A lease and a little more.
const BEYOND_A_LEASE: Duration = Duration::from_millis(5_000);

/// Long enough to post, and too short to find a server silent.
const SHORT: Duration = Duration::from_millis(300);

fn write(client: &Client, page: &Page, byte: u8, deadline: Duration) -> Result<()> {
    client.write_ranges(&[WriteRange::new(page, 0, &[byte; 64])], deadline)
}

fn read(client: &Client, page: &Page, deadline: Duration) -> Result<u8> {
    let mut byte = [0];
    client.read_ranges(&mut [ReadRange::new(page, 63, &mut byte)], deadline).map(|()| byte[0])
}

#[test]
fn a_channel_that_cannot_be_opened_fails_its_transfer_and_not_the_session() {
    let fixture = Fixture::with_warden(1, small(100));
    let (relay, client) = fixture.relayed_client(None);
    let page = client.grab().unwrap();
    // Were the session to end, it could not begin again either.
    relay.refuse(1..usize::MAX);
    let refused = write(&client, &page, 1, TIMEOUT);
    assert!(matches!(refused, Err(Error::Busy(Busy::Unreachable(_)))), "{refused:?}");
    sleep(BEYOND_A_LEASE);
    relay.refuse(0..0);
    write(&client, &page, 2, TIMEOUT).unwrap();
    assert_eq!(client.stats().leases_lost, 0);
}

#[test]
fn threads_share_the_one_channel_that_could_be_opened() {
    let fixture = Fixture::new(1, small(100));
    let (relay, client) = fixture.relayed_client(None);
    let page = client.grab().unwrap();
    write(&client, &page, 1, TIMEOUT).unwrap();
    relay.refuse(2..usize::MAX);
    let work = || (0..200).for_each(|_| assert_eq!(read(&client, &page, TIMEOUT).unwrap(), 1));
    scope(|scope| (0..8).for_each(|_| drop(scope.spawn(work))));
    assert!(relay.connections() > 2, "no second channel was tried");
}

#[test]
fn handshakes_that_hang_do_not_keep_a_working_channel_idle() {
    let fixture = Fixture::new(1, small(100));
    let (relay, client) = fixture.relayed_client(None);
    let page = client.grab().unwrap();
    write(&client, &page, 1, TIMEOUT).unwrap();
    let (open, read) = (relay.connections(), || read(&client, &page, TIMEOUT));
    relay.hold(open..usize::MAX);
    let is_crowded = || relay.connections() >= open + 2;
    scope(|scope| {
        let work = || while !is_crowded() && read().is_ok() {};
        (0..4).for_each(|_| drop(scope.spawn(work)));
        eventually(|| is_crowded().then_some(()));
        // After a second's rest, a client forgets the window that its link has earned.
        sleep(Duration::from_millis(1_500));
        let written = write(&client, &page, 2, Duration::from_secs(2));
        relay.hold(0..0);
        written.unwrap();
    });
}

#[test]
fn submitted_transfers_share_it_too() {
    let fixture = Fixture::new(1, small(100));
    let (relay, client) = fixture.relayed_client(None);
    let (pages, len): (Arc<[Page]>, _) = (drain(&client).into(), 100 * PAGE_SIZE);
    let submit = || client.submit_write(pages.clone(), Some(0..len), vec![1; len], TIMEOUT);
    submit().wait().0.unwrap();
    relay.refuse(2..usize::MAX);
    let transfers: Vec<_> = (0..50).map(|_| submit()).collect();
    transfers.into_iter().for_each(|transfer| transfer.wait().0.unwrap());
    assert!(relay.connections() > 2, "no second channel was tried");
}

#[test]
fn a_channel_that_was_reset_fails_nothing() {
    let fixture = Fixture::new(1, small(100));
    let (relay, client) = fixture.relayed_client(None);
    let page = client.grab().unwrap();
    write(&client, &page, 1, TIMEOUT).unwrap();
    relay.reset(1);
    write(&client, &page, 2, TIMEOUT).unwrap();
    assert_eq!((read(&client, &page, TIMEOUT).unwrap(), relay.connections()), (2, 3));
}

#[test]
fn a_write_that_timed_out_lands_neither_on_a_later_write_nor_on_the_next_holder() {
    for changes_hands in [false, true] {
        let fixture = Fixture::new(1, small(1));
        let (relay, first) = fixture.relayed_client(None);
        let mut page = first.grab().unwrap();
        write(&first, &page, 1, TIMEOUT).unwrap();
        relay.hold(1..2);
        assert!(matches!(write(&first, &page, 2, SHORT), Err(Error::Busy(_))));

        let second = changes_hands.then(|| fixture.client());
        let holder = second.as_ref().unwrap_or(&first);
        if changes_hands {
            first.return_confirmed([page], TIMEOUT).unwrap();
            page = eventually(|| holder.grab().ok());
        }
        write(holder, &page, 3, TIMEOUT).unwrap();
        relay.hold(0..0);
        eventually(|| (relay.drained() == 1).then_some(()));
        assert_eq!(read(holder, &page, TIMEOUT).unwrap(), 3);
        assert_eq!(relay.connections(), if changes_hands { 2 } else { 3 }, "the session ended");
    }
}

#[test]
fn a_dropped_transfer_keeps_its_page_until_it_has_ended() {
    let fixture = Fixture::new(1, small(1));
    let (relay, client) = fixture.relayed_client(None);
    let (result, (pages, _)) =
        client.submit_write([client.grab().unwrap()], Some(0..64), [1; 64], TIMEOUT).wait();
    result.unwrap();
    relay.hold(1..2);
    drop(client.submit_write(pages, Some(0..64), [2; 64], TIMEOUT));
    client.flush(TIMEOUT).unwrap();
    assert!(client.grab_within(SHORT).is_err());
    relay.hold(0..0);
    let page = eventually(|| client.grab().ok());
    // The write has landed, although the page's next holder cannot see that.
    let region = std::fs::read(fixture.region(0)).unwrap();
    let (label, metadata) = (64 << 10, fixture.geometry.metadata_len() as usize);
    assert_eq!(region[label + metadata..][..64], [2; 64]);
    assert_eq!(read(&client, &page, TIMEOUT).unwrap(), 0);
}

/// Tells of its destructor, and then blocks in it.
struct Blocker([u8; 1], mpsc::Sender<()>, mpsc::Receiver<()>);

impl AsMut<[u8]> for Blocker {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl Drop for Blocker {
    fn drop(&mut self) {
        self.1.send(()).unwrap();
        _ = self.2.recv();
    }
}

#[test]
fn the_destructor_of_a_dropped_transfer_holds_up_no_other() {
    let fixture = Fixture::new(1, small(100));
    let (relay, client) = fixture.relayed_client(None);
    let pages: Arc<[Page]> = Arc::new([client.grab().unwrap()]);
    let ((enters, has_entered), (_release, released)) = (mpsc::channel(), mpsc::channel());
    relay.hold(1..2);
    drop(client.submit_read(pages.clone(), Some(0..1), Blocker([0], enters, released), TIMEOUT));
    relay.hold(0..0);
    has_entered.recv().unwrap();
    let other = client.submit_read(pages, Some(0..1), [0], TIMEOUT);
    eventually(|| other.is_finished().then_some(()));
}

/// A task that its executor has forgotten, so that waking it drops it.
struct Orphan {
    _client: Client,
}

impl std::task::Wake for Orphan {
    fn wake(self: Arc<Self>) {}
}

#[test]
fn a_waker_that_drops_the_client_holds_up_no_transfer() {
    let fixture = Fixture::new(1, small(100));
    let (relay, client) = fixture.relayed_client(None);
    let (pages, len): (Arc<[Page]>, _) = (drain(&client).into(), 100 * PAGE_SIZE);
    let write = || client.submit_write(pages.clone(), Some(0..len), vec![1; len], TIMEOUT);
    write().wait().0.unwrap();
    relay.hold(1..usize::MAX);
    let (began, stuck) = (std::time::Instant::now(), write());
    let mut read = client.submit_read(pages.clone(), Some(0..1), [0], SHORT);
    let waker = Arc::new(Orphan { _client: client }).into();
    _ = std::pin::Pin::new(&mut read).poll(&mut std::task::Context::from_waker(&waker));
    drop(waker);
    assert!(stuck.wait().0.is_err() && began.elapsed() < TIMEOUT / 2);
}

#[test]
fn one_transfer_s_deadline_does_not_fail_those_that_share_its_channel() {
    let fixture = Fixture::new(1, small(100));
    let (relay, client) = fixture.relayed_client(None);
    let pages: Arc<[Page]> = Arc::new([client.grab().unwrap()]);
    let submit =
        |at, deadline| client.submit_write(pages.clone(), Some(at..at + 1), [at as u8], deadline);
    submit(0, TIMEOUT).wait().0.unwrap();
    relay.hold(1..2);
    let (hasty, patient) = (submit(1, SHORT), submit(63, TIMEOUT));
    assert!(matches!(hasty.wait().0, Err(Error::Busy(_))));
    patient.wait().0.unwrap();
    assert_eq!(read(&client, &pages[0], TIMEOUT).unwrap(), 63);
}

#[test]
fn once_a_server_is_known_to_be_silent_nothing_more_is_posted_to_it() {
    let fixture = Fixture::new(1, small(100));
    let (posts, posted) = mpsc::channel();
    let (relay, client) = fixture.relayed_client(before_each_list(move || _ = posts.send(())));
    let page = client.grab().unwrap();
    write(&client, &page, 1, TIMEOUT).unwrap();
    relay.hold(0..usize::MAX);
    let is_unreachable = |result| matches!(result, Err(Error::Busy(Busy::Unreachable(_))));
    assert!(is_unreachable(read(&client, &page, Duration::MAX)));
    assert_eq!(posted.try_iter().count(), 2);

    // Had each of these to wait for even a tenth of a second, they would outlast the timeout.
    let began = std::time::Instant::now();
    assert!((0..1_000).all(|_| is_unreachable(read(&client, &page, Duration::MAX))));
    assert!(began.elapsed() < TIMEOUT && posted.try_iter().count() == 0);
    relay.hold(0..0);
    assert_eq!(eventually(|| read(&client, &page, TIMEOUT).ok()), 1);
}

#[test]
fn a_stalled_worker_holds_up_neither_its_siblings_nor_the_lease_but_a_close_waits() {
    let fixture = Fixture::with_warden(1, small(100));
    let (gate, is_armed) = (Arc::new(Barrier::new(2)), Arc::new(AtomicBool::new(true)));
    let inside = gate.clone();
    let stall =
        move || (0..2 * u8::from(is_armed.swap(false, SeqCst))).for_each(|_| _ = inside.wait());
    let (_relay, client) = fixture.relayed_client(before_each_list(stall));
    let (mut stalled, page) = (client.grab().unwrap(), client.grab().unwrap());
    scope(|scope| {
        let writer = scope.spawn(|| stalled.write(0, b"late"));
        gate.wait();
        sleep(BEYOND_A_LEASE);
        write(&client, &page, 1, TIMEOUT).unwrap();
        assert_eq!(client.stats().leases_lost, 0);

        let closer = scope.spawn(|| client.close());
        sleep(SHORT);
        let has_closed_early = closer.is_finished();
        gate.wait();
        assert!(!has_closed_early, "the pages went back while a write could still land");
        closer.join().unwrap().unwrap();
        assert!(matches!(writer.join().unwrap(), Err(Error::Closed)));
    });
}

/// Calls `hook` on the transferring thread, after all its checks and before its list is posted.
fn before_each_list(hook: impl Fn() + Send + Sync + 'static) -> Option<Intercept> {
    let hooked = Hooked(Arc::new(hook));
    Some(Arc::new(move |_, fabric| intercepted(fabric, hooked.clone())))
}

#[derive(Clone)]
struct Hooked(Arc<dyn Fn() + Send + Sync>);

impl Interceptor for Hooked {
    type SessionState = ();

    fn post<'a>(
        &'a self,
        (): &'a (),
        inner: &'a dyn Session,
        work: WorkList,
    ) -> Pending<'a, Result<Replies, InDoubt>> {
        inner.post(work)
    }

    fn channels(&self, (): &(), inner: &dyn Session) -> Option<Arc<dyn ChannelOpener>> {
        let hooked = self.clone();
        intercepted_channels(inner, move || hooked.clone())
    }
}

impl ChannelInterceptor for Hooked {
    fn before_post(&mut self, _: Direction, list: &[Extent]) -> usize {
        (self.0)();
        list.len()
    }

    fn poll(&mut self, inner: &mut dyn Channel) -> Result<Progress, ChannelError> {
        inner.poll()
    }
}

#[test]
fn blocking_and_submitted_transfers_share_the_only_channel_that_a_node_gives() {
    let fixture = Fixture::new(1, keelring::admin::Geometry::new(1024).with_seats(16));
    for is_submitted_first in [false, true] {
        let (relay, client) = fixture.relayed_client(None);
        let mut pages = [client.grab_within(TIMEOUT).unwrap()];
        if is_submitted_first {
            let written;
            (written, (pages, _)) =
                client.submit_write(pages, Some(0..4), *b"rows", TIMEOUT).wait();
            written.unwrap();
        } else {
            pages[0].write(0, b"rows").unwrap();
        }
        relay.refuse(relay.connections()..usize::MAX);
        let pages = std::sync::Arc::<[_]>::from(pages);
        let read = |is_submitted: bool| {
            let mut rows = [0; 4];
            if !is_submitted {
                return pages[0].read(0, &mut rows).map(|()| rows);
            }
            let (read, (_, rows)) =
                client.submit_read(pages.clone(), Some(0..4), rows, TIMEOUT).wait();
            read.map(|()| rows)
        };
        std::thread::scope(|scope| {
            let latecomer = std::sync::Arc::new(
                scope.spawn(|| assert_eq!(&read(!is_submitted_first).unwrap(), b"rows")),
            );
            for latecomer in std::iter::repeat_n(latecomer, 4) {
                scope.spawn(move || {
                    while !latecomer.is_finished() {
                        assert_eq!(&read(is_submitted_first).unwrap(), b"rows");
                    }
                });
            }
        });
    }
}
