//! A node is paused in the middle of a read of many parcels, whose deadline is under a second.

use std::time::{Duration, Instant};

use keelring::{Client, Options, ParcelRead, StoreOptions, Transport};
use keelring_harness::{Site, Warden};

use crate::fixture::{command, eventually, start, succeeds};

/// Each pause lengthens the round trips by which the client judges the next.
#[test]
fn a_server_that_is_paused_again_and_again_fails_only_its_own_parcels() {
    let site = Site::new("tide", 3, &[], Transport::Tcp, 0).unwrap();
    let (pool, file) = (&site.pool, site.pool_file());
    let [_first, _second, mut last] = [0, 1, 2].map(|at| {
        let region = site.region(at);
        let line = format!("memnode --server {at} --size 16MiB --region {}", region.display());
        start(command(&file, &line)).0
    });
    let _warden = Warden::start(pool);
    succeeds(&file, "format --pages 1024 --seats 16");
    let writer = Client::connect(pool, Options::default()).unwrap();
    let group = writer.join_group("job", Duration::from_secs(600)).unwrap();
    let put = |_| group.put_with(b"", b"precious", StoreOptions::default().with_one_server(true));
    let references = [0, 1, 2]
        .map(|server| eventually(|| (0..20).flat_map(put).find(|at| at.server() == server)));

    let hasty = Options::default().with_transfer_deadline(Duration::from_millis(800));
    let reader = Client::connect(pool, hasty).unwrap();
    let read_until = |is_enough: fn(&[keelring::Result<()>]) -> bool| {
        let began = Instant::now();
        loop {
            let mut buffers = [[0; 8]; 3];
            let reads = references.iter().zip(&mut buffers);
            let ends = reader.read_parcels(reads.map(|(at, into)| ParcelRead::new(*at, 0, into)));
            assert!(ends.iter().zip(&buffers).all(|(end, it)| end.is_err() || it == b"precious"));
            if is_enough(&ends) {
                return ends;
            }
            assert!(began.elapsed() < Duration::from_secs(10), "the reads keep giving {ends:?}");
        }
    };
    for _ in 0..20 {
        read_until(|ends| ends.iter().all(Result::is_ok));
        let ends = std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(500));
                last.pause();
            });
            read_until(|ends| ends[2].is_err())
        });
        last.resume();
        assert!(ends[..2].iter().all(Result::is_ok), "{ends:?}");
    }
}
