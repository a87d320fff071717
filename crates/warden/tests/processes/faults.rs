//! Kills, pauses and bad disks, under a load of commits and reads.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, thread};

use futures_util::future::join_all;
use keelring::Pool;
use keelring::admin::Wardens;
use keelring::parts::run_event_loop;
use keelring_harness::fixture::{TIMEOUT, eventually};
use keelring_protocol::council::encode;

use crate::council::Council;
use crate::ledger::Witness;

/// Every call must succeed, since no fault lasts as long as its deadline.
async fn client(pool: &Pool, witness: &Mutex<Witness>, appends: bool, is_over: &AtomicBool) {
    let wardens = Wardens::new(pool);
    loop {
        let is_last = is_over.load(Relaxed);
        let question = match is_last {
            true => witness.lock().unwrap().audit(),
            false => witness.lock().unwrap().question(appends),
        };
        let answer = wardens.call(&encode(&question), TIMEOUT).await.unwrap();
        witness.lock().unwrap().check(&question, &answer);
        if is_last {
            return;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// `faults` gets a function that waits for some more commits.
fn under_load(wardens: usize, faults: impl FnOnce(&mut Council, &dyn Fn())) {
    let (witness, is_over) = (Mutex::<Witness>::default(), AtomicBool::default());
    thread::scope(|scope| {
        let mut council = Council::start(wardens);
        let (pool, witness, is_over) = (council.servers.pool.clone(), &witness, &is_over);
        let load = scope.spawn(move || {
            let clients =
                [true, true, true, false].map(|appends| client(&pool, witness, appends, is_over));
            run_event_loop(join_all(clients)).unwrap();
        });
        let commits = || {
            let due = witness.lock().unwrap().list.len() + 20;
            eventually(|| (witness.lock().unwrap().list.len() >= due).then_some(()));
        };
        commits();
        faults(&mut council, &commits);
        council.settle();
        is_over.store(true, Relaxed);
        load.join().unwrap();
    });
}

#[test]
fn commits_go_on_while_leaders_are_killed_and_paused() {
    under_load(5, |council, commits| {
        let leader = council.settle();
        council.processes.remove(&leader);
        council.processes.remove(&((leader + 1) % 5));
        commits();
        let leader = council.settle();
        council.processes.get_mut(&leader).unwrap().pause();
        commits();
        council.processes.get_mut(&leader).unwrap().resume();
        council.servers.stop(0);
        commits();
    });
}

#[test]
fn the_leaders_disk_is_emptied_damaged_or_put_back() {
    under_load(3, |council, commits| {
        for fault in 0..3 {
            let leader = council.settle();
            council.processes.get_mut(&leader).unwrap().pause();
            let mut disk = fs::read(council.log(leader)).unwrap();
            council.processes.get_mut(&leader).unwrap().resume();
            disk.truncate(disk.len() * fault / 2);
            // Only one disk will have these commits.
            council.processes.remove(&((leader + 1) % 3));
            commits();
            council.processes.remove(&leader);
            fs::write(council.log(leader), disk).unwrap();
            council.start_missing();
            commits();
        }
    });
}

#[test]
fn all_are_killed_at_once_and_one_disk_is_lost() {
    under_load(3, |council, commits| {
        for warden in 0..3 {
            council.settle();
            council.processes.clear();
            fs::remove_file(council.log(warden)).unwrap();
            council.start_missing();
            commits();
        }
    });
}

#[test]
fn a_lone_warden_keeps_its_commits_through_kills() {
    under_load(1, |council, commits| {
        for _ in 0..5 {
            council.processes.clear();
            council.start_missing();
            commits();
        }
    });
}
