//! Puts beside a server that every client reaches, and the wardens' leader does not.

use std::time::Duration;

use keelring::{PAGE_SIZE, StoreOptions};
use keelring_harness::Warden;
use keelring_harness::fixture::{Fixture, await_adoption};

use crate::small;

#[test]
fn puts_turn_from_a_server_that_the_leader_lacks() {
    let fixture = Fixture::new(4, small(16_384));
    let mut warden = Warden::start(&fixture.pool);
    await_adoption(&fixture.pool);
    let (relay, relayed) = fixture.relayed_pool();
    relay.refuse(0..usize::MAX);
    warden.restart(&relayed);

    let (client, bytes) = (fixture.client(), vec![7; 300 * PAGE_SIZE]);
    // Each group is new, and each first chooses the server that the leader lacks.
    let options = StoreOptions::default().with_one_server(true).with_turn(0);
    for copies in [1, 2] {
        let options = options.with_copies(copies);
        let [puts, batches, writers] = ["puts", "batches", "writers"].map(|name| {
            client.join_group(&format!("{name} {copies}"), Duration::from_secs(60)).unwrap()
        });
        let mut parcels = batches.put_many(&[(b"a", &[7]), (b"b", &[7])], options).unwrap();
        parcels.push(puts.put_with(b"", &bytes, options).unwrap());
        let mut writer = writers.writer_with(options);
        writer.append(&bytes).unwrap();
        parcels.push(writer.seal(b"").unwrap());
        for parcel in parcels {
            let mut read = vec![0; parcel.len() as usize];
            client.read_parcel(&parcel, 0, &mut read).unwrap();
            assert!(parcel.server() != 0 && read == bytes[..read.len()]);
        }
    }
}
