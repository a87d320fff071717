//! The log that an earlier release has left in a warden's directory.

use keelring::parts::run_event_loop;
use keelring_protocol::council::{Request, decode, encode};
use keelring_verbs::rpc::Line;

use crate::council::Council;

#[test]
fn a_warden_gives_out_an_earlier_releases_log() {
    let council = Council::start(1);
    let pool = &council.servers.pool;
    let read = |offset: usize| {
        let request = encode(&Request::EarlierLog { offset: offset as u64 });
        let line = Line::new(pool.wardens.addresses.first().unwrap().clone(), pool.keyring());
        decode::<Option<Vec<u8>>>(&run_event_loop(line.send(&request)).unwrap().unwrap())
            .unwrap()
            .unwrap()
    };
    assert!(read(0).is_empty());
    let bytes = Vec::from_iter((0..600_000).map(|_| fastrand::u8(..)));
    std::fs::write(council.log(0).to_str().unwrap().replace("-4.redb", ".redb"), &bytes).unwrap();
    let first = read(0);
    assert!([&first[..], &read(first.len())].concat() == bytes && read(bytes.len()).is_empty());
}
