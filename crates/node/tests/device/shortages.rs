//! What a client keeps of its process's files, threads and memory, and what happens when a client
//! or a node has none left. These look at the whole process, so they run one at a time.

use std::fs::{self, File};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{iter, thread};

use futures_util::future::join_all;
use keelring_conformance::channels::{open, put, transfer};
use keelring_conformance::{load, run, store};
use keelring_verbs::channel::{Class, Direction};
use keelring_verbs::memory::DeclaredRange;
use keelring_verbs::{Fabric, SHORTAGE_MAX, Session};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit, setrlimit};
use tokio::time::{sleep, timeout};

use super::process::NodeProcess;

const PAUSE: Duration = Duration::from_millis(10);

async fn until(what: &str, mut is_so: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !is_so().await {
        assert!(began.elapsed() < Duration::from_secs(10), "in 10 s it is not true that {what}");
        sleep(PAUSE).await;
    }
}

fn open_files() -> usize {
    fs::read_dir("/proc/self/fd").unwrap().count()
}

fn threads_named(name: &str) -> usize {
    let tasks = fs::read_dir("/proc/self/task").unwrap().flatten();
    let names = tasks.filter_map(|task| fs::read_to_string(task.path().join("comm")).ok());
    names.filter(|found| found.trim() == name).count()
}

/// Reads into the buffer until the device has it.
async fn pin(session: &dyn Session, buffer: &mut [u8]) {
    transfer(open(session, Class::Bulk), Direction::Read, 0, buffer).await.unwrap();
    until("the buffer is pinned", async || threads_named("keelring-pin") == 0).await;
    sleep(5 * PAUSE).await;
}

/// Whatever a broken session gives back is taken at once, as another thread might do.
#[test]
fn a_client_that_is_out_of_files_gets_a_new_session() {
    for keep_alive in [true, false] {
        let (node, limit) = (NodeProcess::start(keep_alive), getrlimit(Resource::Nofile));
        run(async {
            let fabric = node.fabric();
            let mut session = fabric.connect().await.ok();
            setrlimit(Resource::Nofile, Rlimit { current: Some(128), ..limit }).unwrap();
            let mut hoard = Vec::new();
            for round in 1..=3 {
                drop(session.take());
                until("the client is back", async || {
                    sleep(5 * PAUSE).await;
                    hoard.extend(iter::from_fn(|| File::open("/dev/null").ok()));
                    session = fabric.connect().await.ok();
                    session.is_some()
                })
                .await;
                // This session's task waits for a completion, too.
                let session = session.as_ref().unwrap();
                let mut long = store(0, round);
                long.read(0, 1 << 20);
                session.post(long).await.unwrap();
                assert_eq!(load(&**session, 0).await, Ok(round));
            }
        });
        setrlimit(Resource::Nofile, limit).unwrap();
    }
}

/// Failure detectors count time slowly while the node is behind.
#[test]
fn a_node_that_is_out_of_files_tells_its_old_sessions_that_it_is_behind() {
    for keep_alive in [true, false] {
        let node = NodeProcess::start(keep_alive);
        let pid = Pid::from_raw(node.process.id() as i32);
        run(async {
            let (old, newcomer) = (node.fabric().connect().await.unwrap(), node.fabric());
            let is_behind = async || load(&*old, 0).await.map(|_| old.is_node_behind()).unwrap();
            until("the node is prompt", async || !is_behind().await).await;
            let none = Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) };
            let limit = prlimit(pid, Resource::Nofile, none).unwrap();
            assert!(timeout(5 * PAUSE, newcomer.connect()).await.is_err());
            until("the node is behind", is_behind).await;
            for _ in 0..100 {
                assert!(is_behind().await);
                sleep(PAUSE).await;
            }
            prlimit(pid, Resource::Nofile, limit).unwrap();
            until("the node has caught up", async || !is_behind().await).await;
        });
    }
}

/// A failure detector has the only queue pair. It must lose that to the client that is waiting, although
/// the detector asks again at once.
#[test]
fn a_node_that_stays_out_of_queue_pairs_lets_its_clients_take_turns() {
    let node = NodeProcess::with(&[("NODE_KEEP_ALIVE", "true"), ("STAND_IN_QUEUE_PAIRS", "1")]);
    run(async {
        let (detector, newcomer) = (node.fabric(), node.fabric());
        let (old, began) = (detector.connect().await.unwrap(), Instant::now());
        let watch = async {
            let mut was_behind = false;
            while load(&*old, 0).await.is_ok() {
                old.ack(old.token());
                was_behind |= old.is_node_behind();
                sleep(PAUSE).await;
            }
            assert!(was_behind && began.elapsed() >= SHORTAGE_MAX);
            detector.connect().await
        };
        tokio::select! {
            outcome = watch => panic!("the detector came first: {:?}", outcome.err()),
            session = newcomer.connect() => drop(session.unwrap()),
            () = sleep(2 * SHORTAGE_MAX) => panic!("the client is still kept out"),
        }
    });
}

/// Closed channels leave their queue pairs in a quarantine of 30 s, unless somebody is waiting.
#[test]
fn quarantined_queue_pairs_keep_no_channel_out_for_long() {
    let node = NodeProcess::with(&[("NODE_KEEP_ALIVE", "true"), ("STAND_IN_QUEUE_PAIRS", "6")]);
    run(async {
        let session = node.fabric().connect().await.unwrap();
        let opens = async || {
            load(&*session, 0).await.unwrap();
            session.ack(session.token());
            put(open(&*session, Class::Small), 0, 1).await.is_ok()
        };
        until("the device has run out", async || !opens().await).await;
        until("a channel opens again", opens).await;
    });
}

#[test]
fn a_node_that_has_no_queue_pair_to_free_refuses_at_once() {
    let node = NodeProcess::with(&[("NODE_KEEP_ALIVE", "true"), ("STAND_IN_QUEUE_PAIRS", "0")]);
    run(async { assert!(timeout(SHORTAGE_MAX, node.fabric().connect()).await.unwrap().is_err()) });
}

#[test]
fn a_node_that_is_slow_to_make_queue_pairs_says_that_it_is_behind() {
    let node =
        NodeProcess::with(&[("NODE_KEEP_ALIVE", "true"), ("STAND_IN_FIRMWARE_US", "200000")]);
    run(async {
        let (old, newcomer) = (node.fabric().connect().await.unwrap(), node.fabric());
        let is_behind = async || load(&*old, 0).await.map(|_| old.is_node_behind()).unwrap();
        until("the node is prompt", async || !is_behind().await).await;
        let (_, ()) = tokio::join!(newcomer.connect(), until("the node is behind", is_behind));
    });
}

#[test]
fn many_channels_open_and_close_with_one_thread() {
    let (node, is_done) = (NodeProcess::start(true), AtomicBool::new(false));
    run(until("earlier clients have left", async || threads_named("keelring-driver") == 0));
    let most = thread::scope(|scope| {
        let counts = iter::repeat_with(|| threads_named("keelring-driver"));
        let counts = counts.take_while(|_| !is_done.load(Relaxed));
        let most = scope.spawn(|| counts.max());
        let are_open = run(async {
            let Ok(session) = node.fabric().connect().await else { return false };
            let channels = (0..32).map(|_| put(open(&*session, Class::Small), 0, 1));
            join_all(channels).await.iter().all(Result::is_ok)
        });
        is_done.store(true, Relaxed);
        assert!(are_open);
        most.join().unwrap()
    });
    // One thread may still be exiting when the next has begun.
    assert!((Some(1)..=Some(2)).contains(&most), "{most:?} threads");
}

#[test]
fn a_buffer_keeps_no_closed_clients_device_open() {
    let (node, mut buffer) = (NodeProcess::start(true), vec![0; 1 << 16]);
    // SAFETY: the declaration drops before the buffer does, and after the transfers.
    let _declared = unsafe { DeclaredRange::new((&mut buffer[..]).into()) };
    run(async {
        let before = open_files();
        for _ in 0..5 {
            pin(&*node.fabric().connect().await.unwrap(), &mut buffer).await;
        }
        until("the devices are closed", async || open_files() <= before).await;
    });
}

#[test]
fn a_child_that_ends_an_inherited_declaration_leaves_its_parents_buffer_registered() {
    let (node, mut buffer) = (NodeProcess::start(true), vec![0; 1 << 16]);
    // SAFETY: the declaration drops before the buffer does, and after the transfers.
    let declared = unsafe { DeclaredRange::new((&mut buffer[..]).into()) };
    run(async {
        let session = node.fabric().connect().await.unwrap();
        pin(&*session, &mut buffer).await;
        // SAFETY: the child only drops the declaration, and exits.
        unsafe {
            let (child, mut status) = (libc::fork(), 1);
            if child == 0 {
                drop(std::ptr::read(&declared));
                libc::_exit(0);
            }
            assert_eq!((libc::waitpid(child, &mut status, 0), status), (child, 0));
        }
        transfer(open(&*session, Class::Bulk), Direction::Write, 0, &mut buffer).await.unwrap();
    });
}
