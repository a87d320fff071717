//! A node comes back with too few files for its clients, and a warden gets in first.

use std::time::{Duration, Instant};

use keelring_verbs::SHORTAGE_MAX;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::commands::governed;
use crate::fixture::*;

#[test]
fn the_clients_take_turns_and_keep_their_leases() {
    let mut cluster = governed(&spec(1));
    let mut holders: Vec<_> = (0..3).map(|_| ScriptedClient::holding(&cluster, BATCH)).collect();
    cluster.kill(0);
    holders.iter_mut().for_each(|(holder, _)| holder.process.pause());
    cluster.restart(0).unwrap();
    let node = cluster.node(0).unwrap().child().id();
    std::thread::sleep(Duration::from_millis(300));
    let files = std::fs::read_dir(format!("/proc/{node}/fd")).unwrap().count() as u64;
    let room_for_one = Rlimit { current: Some(files + 1), ..getrlimit(Resource::Nofile) };
    let limit = prlimit(Pid::from_raw(node as i32), Resource::Nofile, room_for_one).unwrap();
    holders.iter_mut().for_each(|(holder, _)| holder.process.resume());

    // A flush succeeds only once its client has had a session.
    let began = Instant::now();
    for (holder, held) in &mut holders {
        *held = holder.ask(Order::Drop(1)).unwrap();
    }
    for (holder, _) in &mut holders {
        while let Err(refusal) = holder.ask(Order::Flush) {
            assert_eq!(refusal, Refusal::Busy);
            assert!(began.elapsed() < 6 * SHORTAGE_MAX, "a client is still kept out");
        }
    }
    assert!(began.elapsed() > SHORTAGE_MAX / 2, "nobody was kept out");

    prlimit(Pid::from_raw(node as i32), Resource::Nofile, limit).unwrap();
    for (holder, held) in &mut holders {
        assert_eq!(holder.insist(Order::Verify).as_ref(), Ok(&*held));
    }
    assert_sound(&cluster);
}
