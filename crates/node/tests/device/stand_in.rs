//! What a ConnectX does and Soft-RoCE does not: slow calls, resets and long retransmissions. These
//! need `scripts/stand-in`. Its faults strike a whole process, so they run one at a time.

mod work_channels;

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures_util::future::{join, join_all};
use keelring_conformance::channels::{open, put, transfer};
use keelring_conformance::{Fixture, KEY, connect, load, run, store};
use keelring_verbs::channel::{Channel, ChannelError, Class, Direction, Extent, LIST_BYTES_MAX};
use keelring_verbs::ibverbs::RdmaFabric;
use keelring_verbs::memory::DeclaredRange;
use keelring_verbs::{ConnectError, Fabric, KEEP_ALIVE, RdmaDevice, Session, VOUCHED, WorkList};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::process::{NodeProcess, Process};
use super::{RdmaFixture, device_with};

const PAUSE: Duration = Duration::from_millis(10);

fn reset_devices(process: u32) {
    // SAFETY: the process is ours or our child, and the stand-in handles the signal.
    assert_eq!(unsafe { libc::kill(process as i32, libc::SIGRTMAX()) }, 0);
}

fn lose_our_next_packet() {
    // SAFETY: the stand-in handles the signal.
    assert_eq!(unsafe { libc::raise(libc::SIGRTMAX() - 1) }, 0);
}

/// Reads and writes until `is_done`. Every call must succeed.
async fn keep_working(session: &dyn Session, is_done: &Cell<bool>) {
    let (mut channel, mut round) = (open(session, Class::Small), 0);
    while !is_done.get() {
        round += 1;
        channel = put(channel, 0, round).await.unwrap();
        assert_eq!(load(session, 0).await, Ok(round));
        sleep(PAUSE).await;
    }
}

/// Waits until a session has failed, and then opens its successor.
async fn outlive(session: &dyn Session, fabric: &RdmaFabric) -> Rc<dyn Session> {
    let began = Instant::now();
    let is_in_time = || began.elapsed() < 10 * KEEP_ALIVE;
    while load(session, 0).await.is_ok() {
        assert!(is_in_time(), "the session outlived the reset");
    }
    loop {
        match fabric.connect().await {
            Ok(session) => return session,
            Err(why) => {
                assert!(matches!(why, ConnectError::Unreachable(_)) && is_in_time(), "{why}")
            }
        }
        sleep(PAUSE).await;
    }
}

/// Each of these clients holds up a call of the node for a second. If they kept their turns for that
/// long, the last of them would give up in the queue.
#[test]
fn clients_whose_addresses_do_not_resolve_cost_the_others_nothing() {
    let fixture = RdmaFixture::start(true);
    let (address, is_done) = (fixture.config.listen.to_string(), Cell::new(false));
    run(async {
        let healthy = connect(&fixture).await;
        let bad = join_all((0..96).map(async |_| {
            let device = device_with(|device| device.gid_index = Some(1));
            let fabric = RdmaFabric::new(address.clone(), KEY, device);
            for _ in 0..2 {
                let why = fabric.connect().await.err().unwrap().to_string();
                assert!(why.contains("`gid_index`"), "{why}");
            }
        }));
        let newcomer = async {
            sleep(20 * PAUSE).await;
            put(open(&*connect(&fixture).await, Class::Bulk), 8, 1).await.unwrap();
        };
        let others = async {
            join(bad, newcomer).await;
            is_done.set(true);
        };
        join(others, keep_working(&*healthy, &is_done)).await;
    });
}

/// The node needs over three seconds for these clients, which is longer than both the silence
/// and the keep-alive.
#[test]
fn a_fleet_waits_in_the_queue_of_a_slow_node_and_is_let_in_at_the_first_try() {
    let node = NodeProcess::with(&[("NODE_KEEP_ALIVE", "true"), ("STAND_IN_FIRMWARE_US", "8000")]);
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files }).unwrap();
    let is_done = Cell::new(false);
    run(async {
        let early = node.fabric().connect().await.unwrap();
        let fleet = join_all((0..560).map(async |client| {
            // They arrive six times as fast as the node lets them in.
            sleep(Duration::from_millis(client)).await;
            let session = node.fabric().connect().await.unwrap();
            load(&*session, 0).await.unwrap();
            session
        }));
        let fleet = async { (fleet.await, is_done.set(true)) };
        let began = Instant::now();
        join(fleet, keep_working(&*early, &is_done)).await;
        assert!(began.elapsed() > KEEP_ALIVE, "the node was not slow");
    });
}

/// The node needs 150 ms for a queue pair, and the caller waits for a third of that.
#[test]
fn a_caller_that_keeps_giving_up_on_new_channels_gets_one_in_the_end() {
    let node = NodeProcess::with(&[("NODE_KEEP_ALIVE", "true"), ("STAND_IN_FIRMWARE_US", "50000")]);
    run(async {
        let session = node.fabric().connect().await.unwrap();
        for _ in 0..200 {
            load(&*session, 8).await.unwrap();
            let written = put(open(&*session, Class::Small), 0, 1);
            if let Ok(written) = timeout(5 * PAUSE, written).await {
                return drop(written.unwrap());
            }
        }
        panic!("every channel started afresh");
    });
}

/// After a reset, destroying anything fails.
#[test]
fn a_client_survives_the_reset_of_its_device() {
    let node = NodeProcess::start(true);
    run(async {
        let fabric = node.fabric();
        let before = fabric.connect().await.unwrap();
        let channel = put(open(&*before, Class::Small), 0, 7).await.unwrap();
        reset_devices(std::process::id());
        let after = outlive(&*before, &fabric).await;
        assert!(put(channel, 0, 8).await.is_err());
        assert_eq!(load(&*after, 0).await, Ok(7));
        put(open(&*after, Class::Small), 0, 9).await.unwrap();
    });
}

#[test]
fn a_node_reopens_its_device_after_a_reset_and_keeps_the_bytes() {
    let node = NodeProcess::start(true);
    run(async {
        let fabric = node.fabric();
        let mut session = fabric.connect().await.unwrap();
        for round in 1..=2 {
            put(open(&*session, Class::Small), 0, round).await.unwrap();
            reset_devices(node.process.id());
            let successor = outlive(&*session, &fabric).await;
            assert_ne!(successor.server_hello().incarnation, session.server_hello().incarnation);
            assert_eq!(load(&*successor, 0).await, Ok(round));
            session = successor;
        }
    });
}

#[test]
fn one_retransmission_fails_nothing() {
    let fixture = RdmaFixture::start(false);
    run(async {
        let session = connect(&fixture).await;
        let channel = put(open(&*session, Class::Small), 8, 1).await.unwrap();
        let began = Instant::now();
        lose_our_next_packet();
        session.post(store(0, 2)).await.unwrap();
        lose_our_next_packet();
        put(channel, 8, 3).await.unwrap();
        assert!(began.elapsed() > 2 * Duration::from_millis(536), "a packet was not lost");
        assert_eq!(load(&*session, 8).await, Ok(3));
    });
}

/// Posts a WRITE of one word whose packet is lost, and gives up on it.
fn abandon_a_write(mut channel: Box<dyn Channel>, word: &mut [u8; 8]) {
    lose_our_next_packet();
    let extent = Extent { address: 0, local: word.as_mut_ptr(), len: 8 };
    // SAFETY: the word outlives the channel.
    unsafe { channel.post(Direction::Write, &[extent]) };
    assert_eq!(channel.poll().unwrap().completed, 0);
}

/// There is one bulk channel, and no node to replace it. The retransmission must not land on top of
/// the later WRITE.
#[test]
fn with_the_node_stopped_an_abandoned_write_costs_neither_the_session_nor_the_channel() {
    let (node, mut word) = (NodeProcess::start(false), [0xee; 8]);
    // SAFETY: the declaration drops before the word does, and after the transfers.
    let _declared = unsafe { DeclaredRange::new((&mut word[..]).into()) };
    run(async {
        let session = node.fabric().connect().await.unwrap();
        node.process.stop();
        for round in 1..=2 {
            let channel = transfer(open(&*session, Class::Bulk), Direction::Read, 8, &mut word);
            let channel = channel.await.unwrap();
            sleep(5 * PAUSE).await;
            abandon_a_write(channel, &mut word);
            session.post(store(0, round)).await.unwrap();
            sleep(60 * PAUSE).await;
            assert_eq!(load(&*session, 0).await, Ok(round));
        }
    });
}

/// Each round would cost one of the few bulk channels, if the device had the caller's memory.
#[test]
fn with_the_node_stopped_an_abandoned_read_does_not_cost_the_channel() {
    let (node, mut word) = (NodeProcess::start(false), [0xee; 8]);
    // SAFETY: the declaration drops before the word does, and after the transfers.
    let _declared = unsafe { DeclaredRange::new((&mut word[..]).into()) };
    run(async {
        let session = node.fabric().connect().await.unwrap();
        node.process.stop();
        for _ in 0..4 {
            let channel = transfer(open(&*session, Class::Bulk), Direction::Read, 8, &mut word);
            let mut channel = channel.await.unwrap();
            sleep(5 * PAUSE).await;
            lose_our_next_packet();
            let extent = Extent { address: 0, local: word.as_mut_ptr(), len: 8 };
            // SAFETY: the word outlives the channel.
            unsafe { channel.post(Direction::Read, &[extent]) };
            drop(channel);
            sleep(60 * PAUSE).await;
        }
    });
}

/// Three packets in a row are lost, which is a silence of 1.6 s. That must not cost the lease.
#[test]
fn with_the_node_stopped_a_client_gets_a_new_session_after_a_silence() {
    let node = NodeProcess::start(false);
    run(async {
        let fabric = node.fabric();
        let mut session = fabric.connect().await.unwrap();
        node.process.stop();
        for round in 1..=2 {
            let cut = async {
                for wait in [270, 537, 0] {
                    lose_our_next_packet();
                    sleep(Duration::from_millis(wait)).await;
                }
            };
            let (_, outcome) = join(cut, async { session.post(store(0, round)).await }).await;
            assert!(outcome.is_err());
            let successor = outlive(&*session, &fabric).await;
            assert!(session.post(store(0, 9)).await.is_err());
            session = successor;
            put(open(&*session, Class::Bulk), 8, round).await.unwrap();
            assert_eq!(join(load(&*session, 0), load(&*session, 8)).await, (Ok(round), Ok(round)));
        }
    });
}

/// The node needs 400 ms to revoke a queue pair. A ping that waited for that would close the gate.
#[test]
fn one_clients_revocation_holds_back_no_other_client() {
    let node =
        NodeProcess::with(&[("NODE_KEEP_ALIVE", "true"), ("STAND_IN_FIRMWARE_US", "400000")]);
    run(async {
        let fabrics = [node.fabric(), node.fabric()];
        let (one, other) = join(fabrics[0].connect(), fabrics[1].connect()).await;
        let (one, other) = (one.unwrap(), other.unwrap());
        let mut slowest = Duration::ZERO;
        let revoke = async {
            let channel = put(open(&*one, Class::Small), 0, 1).await.unwrap();
            abandon_a_write(channel, &mut [0; 8]);
            one.post(store(0, 2)).await.unwrap();
            sleep(VOUCHED).await;
        };
        let watch = async {
            let mut seen = (other.token(), Instant::now());
            loop {
                [&one, &other].iter().for_each(|session| session.ack(session.token()));
                slowest = slowest.max(seen.1.elapsed());
                if other.token() != seen.0 {
                    seen = (other.token(), Instant::now());
                }
                sleep(PAUSE).await;
            }
        };
        tokio::select! { () = revoke => {}, () = watch => {} }
        assert!(slowest < Duration::from_millis(380), "no ping was answered for {slowest:?}");
    });
}

/// The node needs 800 ms to revoke the queue pair of a client that has stopped acking. Meanwhile it runs, but
/// neither its beat nor a pong may vouch for anybody.
#[test]
fn no_reply_is_believed_while_an_overdue_session_is_being_revoked() {
    let node =
        NodeProcess::with(&[("NODE_KEEP_ALIVE", "true"), ("STAND_IN_FIRMWARE_US", "800000")]);
    run(async {
        let fabrics = [node.fabric(), node.fabric()];
        let (_frozen, other) = join(fabrics[0].connect(), fabrics[1].connect()).await;
        let (other, began, mut slowest) = (other.unwrap(), Instant::now(), Duration::ZERO);
        while began.elapsed() < KEEP_ALIVE + 4 * VOUCHED {
            let posted = Instant::now();
            _ = load(&*other, 0).await;
            slowest = slowest.max(posted.elapsed());
            sleep(PAUSE).await;
        }
        assert!(slowest > VOUCHED, "no reply waited for more than {slowest:?}");
    });
}

#[test]
fn a_client_in_another_partition_is_told_that_no_verb_gets_through() {
    let fixture = RdmaFixture::start(true);
    let device = device_with(|device| device.pkey_index = 1);
    let fabric = RdmaFabric::new(fixture.config.listen.to_string(), KEY, device);
    let why = run(fabric.connect()).err().unwrap().to_string();
    assert!(why.contains("over TCP but not over RDMA"), "{why}");
}

/// Without this, the stand-in would hide a missing fence.
#[test]
fn only_a_fence_keeps_a_read_behind_an_atomic() {
    let fixture = RdmaFixture::start(false);
    run(async {
        let session = connect(&fixture).await;
        for is_fenced in [false, true] {
            let mut overtaken = 0;
            for _ in 0..1000 {
                let mut work = WorkList::new();
                let before = work.faa(0, 1);
                if is_fenced {
                    work.fence();
                }
                let after = work.read_word(0);
                let replies = session.post(work).await.unwrap();
                overtaken += usize::from(replies.word(after) == replies.word(before));
            }
            assert_eq!(overtaken == 0, is_fenced, "{overtaken} READs overtook");
        }
    });
}

#[test]
#[ignore = "the body of a client that writes until its session fails"]
fn writer() {
    let Ok(address) = std::env::var("WRITER_NODE") else { return };
    run(async {
        let session = RdmaFabric::new(address, KEY, RdmaDevice::default()).connect().await.unwrap();
        let mut channel = put(open(&*session, Class::Bulk), 0, 1).await.unwrap();
        let write = move || -> Result<(), ChannelError> {
            let bytes = vec![1; LIST_BYTES_MAX].leak();
            let extent = Extent { address: 0, local: bytes.as_mut_ptr(), len: bytes.len() };
            // SAFETY: the bytes are never freed.
            let _registration = unsafe { DeclaredRange::new(bytes.into()) };
            for round in 0.. {
                // SAFETY: as above, and nothing changes them.
                unsafe { channel.post(Direction::Write, &[extent]) };
                while channel.poll()?.completed == 0 {}
                if round == 1 {
                    eprintln!("writing");
                }
            }
            Ok(())
        };
        spawn_blocking(write).await.unwrap().unwrap_err();
    });
}

/// On the stand-in, the writers' own threads copy the bytes, and are mostly stopped in mid-copy.
#[test]
fn a_client_that_is_stopped_within_a_write_lands_nothing_after_its_revocation() {
    let fixture = RdmaFixture::start(true);
    let address = fixture.config.listen.to_string();
    let writers = [(); 8].map(|()| {
        let (writer, _) = Process::start("stand_in::writer", &[("WRITER_NODE", &address)]);
        std::thread::sleep(PAUSE);
        writer.stop();
        writer
    });
    std::thread::sleep(KEEP_ALIVE);
    let mut bytes = vec![0; LIST_BYTES_MAX];
    let mut access = |direction| {
        run(async {
            let session = connect(&fixture).await;
            transfer(open(&*session, Class::Bulk), direction, 0, &mut bytes).await.unwrap();
        })
    };
    access(Direction::Write);
    drop(writers);
    access(Direction::Read);
    assert!(bytes.iter().all(|byte| *byte == 0));
}

/// Each context of the stand-in is a file. A real device has room for only a few thousand.
#[test]
fn a_process_keeps_one_context_for_all_its_servers() {
    let nodes = [(); 3].map(|()| NodeProcess::start(true));
    let directory = std::env::var("STAND_IN_DIRECTORY").unwrap();
    let contexts = || std::fs::read_dir(&directory).unwrap().count();
    let before = contexts();
    run(async {
        let fabrics = nodes.each_ref().map(NodeProcess::fabric);
        let sessions = futures_util::future::join_all(fabrics.iter().map(|it| it.connect())).await;
        assert!(sessions.iter().all(Result::is_ok));
        assert!(contexts() <= before + 1, "{} contexts are open", contexts() - before);
    });
}

#[test]
fn a_verb_waits_while_the_node_pages_its_memory_in() {
    let node = NodeProcess::with(&[("NODE_KEEP_ALIVE", "true"), ("NODE_ON_DEMAND", "true")]);
    run(async {
        let session = node.fabric().connect().await.unwrap();
        let untouched = keelring_conformance::REGION_LEN / 2;
        session.post(store(untouched, 7)).await.unwrap();
        assert_eq!(load(&*session, untouched).await, Ok(7));
    });
}
