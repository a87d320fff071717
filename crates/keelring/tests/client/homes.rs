//! Which servers a client uses, and for which it waits.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use keelring::{Client, Error, Options};
use keelring_harness::Relay;
use keelring_harness::fixture::{Fixture, TIMEOUT, drain, eventually};

use crate::small;

pub fn reachable(client: &Client) -> BTreeSet<usize> {
    let servers = client.stats().servers;
    (0..servers.len()).filter(|&server| servers[server].reachable).collect()
}

#[test]
fn connecting_and_closing_wait_for_no_distant_server() {
    let fixture = Fixture::new(2, small(64));
    fixture.client().close().unwrap();
    let (relay, mut pool) = (Relay::start(&fixture.pool.servers[1]), fixture.pool.clone());
    relay.delay(Duration::from_millis(600));
    pool.servers[1] = relay.address().into();

    // That server's ten round trips would take six seconds.
    let began = Instant::now();
    let client = Client::connect(&pool, Options::default().with_deadline(TIMEOUT)).unwrap();
    assert_eq!(client.grab().unwrap().server(), 0);
    client.close().unwrap();
    assert!(began.elapsed() < Duration::from_secs(3), "that took {:?}", began.elapsed());
}

#[test]
fn a_new_client_finds_the_one_server_that_answers() {
    let mut fixture = Fixture::new(12, small(64));
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    drop(drain(&fixture.client()));
    (2..12).for_each(|server| fixture.stop(server));
    let mut pool = fixture.pool.clone();
    pool.servers[1] = silent.local_addr().unwrap().to_string();
    for _ in 0..4 {
        let client = Client::connect(&pool, Options::default().with_deadline(TIMEOUT)).unwrap();
        assert_eq!(reachable(&client), [0].into());
        client.close().unwrap();
    }
}

#[test]
fn the_clients_of_a_small_job_keep_their_pages_on_two_servers() {
    let fixture = Fixture::new(12, small(4_096).with_batch(16));
    drop(drain(&fixture.client()));
    let options = Options::default().with_job("report").with_deadline(TIMEOUT);
    let clients = [(); 4].map(|()| Client::connect(&fixture.pool, options.clone()).unwrap());
    let mut pages = Vec::new();
    for client in &clients {
        client.grab_exact(200, TIMEOUT, &mut pages).unwrap();
        eventually(|| (reachable(client).len() == 4).then_some(()));
    }
    let servers = BTreeSet::from_iter(pages.iter().map(|page| page.server()));
    assert!(servers.len() <= 2, "its pages are on {servers:?}");
}

#[test]
fn a_wardens_board_tells_a_client_of_servers_that_it_never_opens() {
    let fixture = Fixture::with_warden(16, small(64));
    let (hog, asker) = (fixture.client(), fixture.client());
    let mut pages = drain(&hog);
    // A warden that is held up on a busy machine makes the client look for itself, for a moment.
    let homes = eventually(|| {
        let is_empty = matches!(asker.grab(), Err(Error::Empty));
        let open = reachable(&asker);
        if open.len() > 4 {
            eventually(|| (reachable(&asker).len() == 4).then_some(()));
        }
        (is_empty && open.len() == 4).then_some(open)
    });
    let last =
        pages.swap_remove(pages.iter().position(|it| !homes.contains(&it.server())).unwrap());
    let id = (last.server(), last.index());
    hog.return_confirmed([last], TIMEOUT).unwrap();
    let page = eventually(|| asker.grab().ok());
    assert_eq!((page.server(), page.index()), id);
}
