//! A machine with several devices. `scripts/guest/check` runs this, and says how a device goes and comes.

use std::process::Command;

use keelring_conformance::{Fixture, KEY, load, run};

use crate::RdmaFixture;

fn run_command_in(variable: &str) {
    let command = std::env::var(variable).unwrap();
    assert!(Command::new("bash").args(["-c", &command]).status().unwrap().success());
}

#[test]
#[ignore = "the body of the check `late_device`"]
fn a_client_takes_its_own_device_once_that_is_back() {
    let fixture = RdmaFixture::start(true);
    let fabric = fixture.fabric(KEY);
    run_command_in("REMOVE_DEVICE");
    run(async {
        assert!(fabric.connect().await.is_err(), "the other devices have no way to the node");
        run_command_in("RESTORE_DEVICE");
        let session = fabric.connect().await.unwrap();
        load(&*session, 0).await.unwrap();
    });
}
