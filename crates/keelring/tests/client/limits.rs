//! Limits and evictions bind as an operator means them, and only a pool without room is full.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::thread::sleep;
use std::time::Duration;

use keelring::stream::Stream;
use keelring::{Client, Options, PAGE_SIZE, StoreOptions, admin};
use keelring_harness::fixture::{Fixture, TIMEOUT, drain, eventually};
use keelring_harness::intercept::{
    ChannelInterceptor, Interceptor, intercepted, intercepted_channels,
};
use keelring_verbs::channel::{Channel, ChannelError, ChannelOpener, Direction, Extent, Progress};
use keelring_verbs::{InDoubt, Pending, Replies, Session, WorkList};

use crate::homes::reachable;
use crate::small;

const HOUR: Duration = Duration::from_secs(3_600);

#[test]
fn a_removed_servers_pages_count_against_no_group() {
    let mut fixture = Fixture::with_warden(3, small(4_096));
    admin::set_limit(&fixture.pool, "job", Some(admin::Limit::Pages(100))).unwrap();
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    let mut pages =
        Vec::from_iter(drain(&client).into_iter().filter(|it| it.server() == 0).take(90));
    let parcel = group.seal(b"", &mut pages, 90 * PAGE_SIZE as u64).unwrap();
    // Beside a silent server, a member asks the wardens for all sizes.
    fixture.stop(1);
    sleep(Duration::from_millis(1_500));
    assert!(group.put(b"", &[1; 50 * PAGE_SIZE]).unwrap_err().is_full());
    fixture.restart(1);
    client.free_parcels(&[parcel]).unwrap();
    eventually(|| admin::drain_server(&fixture.pool, 0).ok());
    eventually(|| admin::remove_server(&fixture.pool, 0).ok());
    eventually(|| (reachable(&client) == [1, 2].into()).then_some(()));
    sleep(Duration::from_secs(1));
    eventually(|| group.put(b"", &[1; 50 * PAGE_SIZE]).ok());
}

#[test]
fn idle_clients_leave_most_of_their_teams_room() {
    let fixture = Fixture::with_warden(1, small(262_144));
    admin::set_team_limit(&fixture.pool, "red-*", Some(2_000)).unwrap();
    let options = Options::default().with_name("red-1").with_deadline(TIMEOUT);
    let clients = [(); 8].map(|()| Client::connect(&fixture.pool, options.clone()).unwrap());
    clients.iter().for_each(|client| drop(client.grab().unwrap()));
    let is_modest = |_| {
        sleep(Duration::from_millis(100));
        clients.iter().map(|it| it.stats().servers[0].reserved).sum::<u64>() < 500
    };
    eventually(|| (0..30).all(is_modest).then_some(()));
    clients[0].grab_exact(1_500, TIMEOUT, &mut Vec::new()).unwrap();
}

#[test]
fn an_evicted_members_close_begins_no_keep_time() {
    let fixture = Fixture::with_warden(1, small(64));
    let client = fixture.client();
    let _group = client.join_group("job", HOUR).unwrap();
    let seats = admin::Observer::connect(&fixture.pool, 0).unwrap().snapshot().unwrap().seats;
    admin::evict(&fixture.pool, seats[0].id).unwrap();
    let has_aged =
        || admin::groups(&fixture.pool).unwrap()[0].time_left < HOUR - Duration::from_secs(3);
    eventually(|| has_aged().then_some(()));
    _ = client.close();
    assert!(has_aged());
}

#[test]
fn a_draining_server_does_not_call_a_silent_pool_empty() {
    let mut fixture = Fixture::with_warden(2, small(1_024));
    let client = fixture.client();
    let (group, _pages) = (client.join_group("job", HOUR).unwrap(), drain(&client));
    admin::drain_server(&fixture.pool, 0).unwrap();
    eventually(|| client.stats().servers[0].draining.then_some(()));
    fixture.stop(1);
    sleep(Duration::from_secs(4));
    let options = StoreOptions::default().with_one_server(true).with_full_wait(Duration::ZERO);
    for _ in 0..20 {
        let outcome =
            group.put_with(b"", b"rows", options.with_deadline(Duration::from_millis(150)));
        assert!(!outcome.unwrap_err().is_full());
    }
}

#[test]
fn writes_go_beyond_the_homes_if_all_their_file_systems_are_full() {
    let fixture = Fixture::new(8, small(4_096));
    drop(drain(&fixture.client()));
    let full = Arc::new(OnceLock::new());
    let intercept = {
        let full = full.clone();
        move |server, fabric| {
            intercepted(fabric, Cramped { server, full: full.clone(), has_written: false })
        }
    };
    let options = Options::default().with_intercept(Some(Arc::new(intercept)));
    let client = Arc::new(Client::connect(&fixture.pool, options).unwrap());
    full.set(eventually(|| Some(reachable(&client)).filter(|homes| homes.len() == 4))).unwrap();
    let hasty = Stream::new(client.clone(), StoreOptions::default().with_full_wait(Duration::ZERO));
    assert!(hasty.append(&vec![7; 4 << 20]).and_then(|()| hasty.trim()).unwrap_err().is_full());
    drop(hasty);
    // No one server has room for all of this.
    for copies in [1, 2] {
        let stream = Stream::new(client.clone(), StoreOptions::default().with_copies(copies));
        stream.append(&vec![7; 20 << 20]).and_then(|()| stream.trim()).unwrap();
    }
}

/// Refuses all writes to the servers that are `full`.
#[derive(Clone)]
struct Cramped {
    server: usize,
    full: Arc<OnceLock<BTreeSet<usize>>>,
    has_written: bool,
}

impl Interceptor for Cramped {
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
        let cramped = self.clone();
        intercepted_channels(inner, move || cramped.clone())
    }
}

impl ChannelInterceptor for Cramped {
    fn before_post(&mut self, direction: Direction, list: &[Extent]) -> usize {
        self.has_written |= direction == Direction::Write;
        list.len()
    }

    fn poll(&mut self, inner: &mut dyn Channel) -> Result<Progress, ChannelError> {
        let is_full = self.full.get().is_some_and(|full| full.contains(&self.server));
        if is_full && self.has_written { Err(ChannelError::NoSpace) } else { inner.poll() }
    }
}
