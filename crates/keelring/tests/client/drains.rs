//! What grabs say while an operator drains servers, and calls that off.

use std::time::{Duration, Instant};

use keelring::admin::{self, Format};
use keelring::{Client, Error, Options};
use keelring_harness::fixture::Fixture;

use crate::small;

/// The client may still remember that the only lender was draining. That server is sound, so a
/// refusal must ask for patience, and not for an operator.
#[test]
fn a_server_that_has_just_stopped_draining_is_not_unusable() {
    let fixture = Fixture::new(2, small(1_000));
    let _warden = keelring_harness::Warden::start(&fixture.pool);
    let (pool, geometry) = (&fixture.pool, fixture.geometry);
    let client = Client::connect(pool, Options::default()).unwrap();
    for round in 0..4 {
        let (drained, other) = (round % 2, 1 - round % 2);
        let format = Format { geometry, shuffle: None, force: false };
        admin::add_server(pool, &pool.servers[other], &format).unwrap();
        admin::drain_server(pool, drained).unwrap();
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(1_500) {
            let outcome = client.grab();
            assert!(!matches!(outcome, Err(Error::Unusable { .. })), "{outcome:?}");
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
