//! What `key status` learns from the wardens.

use keelring::Pool;

use crate::fixture::{Holder, command, eventually, governed, json, spec, succeeds};

#[test]
fn a_paused_client_that_has_lost_its_lease_still_shows_its_old_key() {
    let cluster = governed(&spec(1));
    let file = cluster.pool_file();
    succeeds(&file, "key add");
    let both = file.with_file_name("both.toml");
    std::fs::copy(&file, &both).unwrap();
    let holder = Holder::new(&Pool::load(&both).unwrap(), "paused", 1);
    succeeds(&file, "key status");
    holder.freeze();
    eventually(|| json(&file, "status")["clients"].as_array().unwrap().is_empty().then_some(()));
    succeeds(&file, "key retire");
    let ran = command(&file, "key status").output().unwrap();
    let said = String::from_utf8(ran.stdout).unwrap();
    assert!(
        !ran.status.success() && said.contains("may still need or trust the old key"),
        "{said}"
    );

    std::fs::copy(&file, &both).unwrap();
    holder.thaw();
    eventually(|| command(&file, "key status").output().unwrap().status.success().then_some(()));
}
