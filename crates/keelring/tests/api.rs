//! What the public types promise beyond their methods.

use std::fmt::Debug;

use keelring::admin::{self, Geometry, Observer};
use keelring::{Client, Error, Options, Page, Pool, Stats};

use keelring_harness::fixture::{Fixture, TIMEOUT};

const fn can_be_shared<T: Debug + Send + Sync + 'static>() {}

const _: () = {
    can_be_shared::<(Client, Page, Observer)>();
    can_be_shared::<(Error, Options, Pool, Stats)>();
};

#[test]
fn every_call_works_inside_a_tokio_runtime() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let fixture = Fixture::new(1, Geometry::new(256));
        let pool = &fixture.pool;
        admin::greet(pool, 0).unwrap();
        admin::measure(pool, 0).unwrap();
        assert_eq!(admin::repair(pool, 0).unwrap(), 0);
        assert_eq!(Observer::connect(pool, 0).unwrap().snapshot().unwrap().free, 256);

        let _warden = keelring_harness::Warden::start(pool);
        let client = fixture.client();
        let (mut page, mut rows) = (client.grab().unwrap(), [0; 4]);
        page.write(0, b"rows").unwrap();
        page.read(0, &mut rows).unwrap();
        assert_eq!(&rows, b"rows");
        client.return_confirmed([page], TIMEOUT).unwrap();
        client.close().unwrap();
        fixture.assert_all_free();
    });
}
