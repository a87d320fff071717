//! What this release does beside a later one. `testing/rolling` upgrades a pool with two builds.

use keelring::{Level, admin};
use keelring_protocol::layout::Layout;

use crate::fixture::{self, spec, succeeds, tamper};

#[test]
fn a_region_of_a_later_level_refuses_this_release_but_a_damaged_word_does_not() {
    let cluster = fixture::cluster(&spec(1));
    let (pool, file) = (cluster.pool(), cluster.pool_file());
    let address = Layout::new(admin::geometry(pool, 0).unwrap(), 0).required_level();
    let later = Level(Level::NEWEST.0 + 1);
    let [own, word] = [Level::NEWEST, later].map(Layout::encode_level);
    tamper(pool, 0, |work| work.cas(address, own, word ^ 1 << 20));
    succeeds(&file, "status");
    tamper(pool, 0, |work| work.cas(address, word ^ 1 << 20, word));
    let refusal = admin::audit(pool, 0).unwrap_err().to_string();
    assert!(refusal.contains(&format!("at level {later}")), "{refusal}");
}
