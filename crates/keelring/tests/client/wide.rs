//! Pools with more than 32 servers, or with high numbers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use keelring::admin::{self, Format};
use keelring::{Busy, Client, Error, Options, PAGE_SIZE, ParcelRead, Pool};
use keelring_harness::fixture::{Fixture, TIMEOUT, drain, eventually};
use keelring_harness::intercept::{Interceptor, intercepted};
use keelring_verbs::{ConnectError, InDoubt, Pending, Replies, Session, WorkList};

use crate::{ids, small};

#[test]
fn a_client_gets_and_returns_every_page_of_seventy_servers() {
    let fixture = Fixture::new(70, small(64));
    let client = fixture.client();
    let pages = drain(&client);
    assert_eq!([pages.len(), ids(&pages).len()], [70 * 64; 2]);
    client.return_confirmed(pages, TIMEOUT).unwrap();
    client.close().unwrap();
    fixture.assert_all_free();
}

#[test]
fn servers_whose_numbers_share_their_low_bits_stay_apart() {
    let numbers = [31, 255, 511, Pool::SERVERS_MAX - 1];
    let mut fixture = Fixture::blank(numbers.len(), small(64));
    let mut pool = fixture.pool.clone();
    pool.servers = vec![String::new(); Pool::SERVERS_MAX];
    for (number, address) in numbers.into_iter().zip(&fixture.pool.servers) {
        pool.servers[number].clone_from(address);
    }
    let _warden = keelring_harness::Warden::start(&pool);
    let format = Format { geometry: fixture.geometry, shuffle: None, force: false };
    numbers.into_iter().for_each(|server| admin::format(&pool, server, &format).unwrap());

    let client = Client::connect(&pool, Options::default().with_deadline(TIMEOUT)).unwrap();
    let mut pages = drain(&client);
    assert_eq!(ids(&pages).len(), numbers.len() * 64);
    assert_eq!(BTreeSet::from_iter(pages.iter().map(|page| page.server())), numbers.into());
    for page in &mut pages {
        let name = page.server().to_le_bytes();
        page.write(0, &name).unwrap();
    }
    let mut name = [0; size_of::<usize>()];
    for page in &pages {
        page.read(0, &mut name).unwrap();
        assert_eq!(name, page.server().to_le_bytes());
    }

    // A parcel's parts name each other's servers.
    let mut sealed = Vec::from_iter(pages.extract_if(.., |page| page.index() == 0));
    let (group, len) = (client.join_group("job", TIMEOUT).unwrap(), sealed.len() * PAGE_SIZE);
    let parcel = client.open_parcel(&group.seal(b"", &mut sealed, len as u64).unwrap()).unwrap();
    assert!(parcel.servers() == numbers && group.list().unwrap().len() == 1);
    let named = (0..len).step_by(PAGE_SIZE).map(|at| {
        parcel.read_at(at as u64, &mut name).unwrap();
        usize::from_le_bytes(name)
    });
    assert_eq!(BTreeSet::from_iter(named), numbers.into());
    group.close().unwrap();

    fixture.stop(3);
    let page = pages.iter().find(|page| page.server() == numbers[3]).unwrap();
    eventually(|| {
        let read = page.read(0, &mut [0]);
        matches!(read, Err(Error::Busy(Busy::Unreachable(servers))) if servers == [numbers[3]])
            .then_some(())
    });

    pool.servers.push("127.0.0.1:1".into());
    assert!(pool.check().unwrap_err().to_string().contains("1 to 1024 addresses"));
}

/// When each server was first dialled, since the test has begun to note that.
type Dials = Arc<Mutex<Option<BTreeMap<usize, Instant>>>>;

/// Makes each noted dial take a while.
struct SlowDial(usize, Dials);

impl Interceptor for SlowDial {
    type SessionState = ();

    fn before_connect(&self) -> Pending<'_, Result<(), ConnectError>> {
        let note = |all: &mut BTreeMap<_, _>| _ = all.entry(self.0).or_insert_with(Instant::now);
        let is_noted = self.1.lock().unwrap().as_mut().map(note).is_some();
        Box::pin(async move {
            keelring_verbs::event_loop::sleep(SLOW_DIAL * is_noted.into()).await;
            Ok(())
        })
    }

    fn post<'a>(
        &'a self,
        (): &'a (),
        inner: &'a dyn Session,
        work: WorkList,
    ) -> Pending<'a, Result<Replies, InDoubt>> {
        inner.post(work)
    }
}

const SLOW_DIAL: Duration = Duration::from_millis(200);

#[test]
fn a_wide_read_opens_a_few_dozen_servers_at_a_time() {
    const SERVERS: usize = 90;
    let fixture = Fixture::with_warden(SERVERS, small(8));
    let writer = fixture.client();
    let (group, mut pages) = (writer.join_group("job", TIMEOUT).unwrap(), drain(&writer));
    let parcels = Vec::from_iter(pages.extract_if(.., |page| page.index() == 0).map(|mut page| {
        page.write(0, &[page.server() as u8]).unwrap();
        (page.server() as u8, group.seal(b"", &mut vec![page], 1).unwrap())
    }));
    assert_eq!(parcels.len(), SERVERS);

    let (dials, mut bytes) = (Dials::default(), [[u8::MAX]; SERVERS]);
    let noted = dials.clone();
    let intercept = move |server, inner| intercepted(inner, SlowDial(server, noted.clone()));
    let options = Options::default().with_intercept(Some(Arc::new(intercept)));
    let reader = Client::connect(&fixture.pool, options).unwrap();
    let began = Instant::now();
    dials.lock().unwrap().replace(BTreeMap::new());
    let reads = parcels.iter().zip(&mut bytes).map(|(it, into)| ParcelRead::new(it.1, 0, into));
    reader.read_parcels(reads).into_iter().for_each(Result::unwrap);
    assert!(parcels.iter().zip(bytes).all(|(parcel, read)| [parcel.0] == read));
    // A busy machine only makes the last dial later.
    let last = dials.lock().unwrap().take().unwrap().into_values().max().unwrap();
    assert!(last - began >= SLOW_DIAL, "the last dial began after {:?}", last - began);
}
