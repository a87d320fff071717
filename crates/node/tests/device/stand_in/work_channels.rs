//! A work channel under faults. An errand's driver relies on it to say whether a claim may still land.

use std::time::Instant;

use keelring_conformance::{load, run};
use keelring_verbs::channel::ChannelError;
use keelring_verbs::work_channel::WorkChannel;
use keelring_verbs::{Fabric, KEEP_ALIVE, Op, Session, VOUCHED, Verb};
use tokio::time::sleep;

use super::{PAUSE, lose_our_next_packet, outlive, reset_devices};
use crate::process::NodeProcess;

async fn open(session: &dyn Session) -> Box<dyn WorkChannel> {
    let mut channel = session.work_channel(8).unwrap();
    settle(&mut *channel, session).await.unwrap();
    channel
}

/// Waits until the channel is ready or has broken, and keeps a session alive meanwhile.
async fn settle(channel: &mut dyn WorkChannel, session: &dyn Session) -> Result<(), ChannelError> {
    let began = Instant::now();
    while !channel.is_ready()? {
        assert!(began.elapsed() < 10 * KEEP_ALIVE, "the channel neither works nor breaks");
        session.ack(session.token());
        sleep(PAUSE).await;
    }
    Ok(())
}

/// Posts an FAA of one on the first word.
fn count(channel: &mut dyn WorkChannel) -> bool {
    channel.post("count", &[Verb { address: 0, op: Op::Faa { add: 1 }, fenced: false }])
}

/// Checks that the channel breaks, and that its verb neither completes nor lands.
async fn expect_dead(mut channel: Box<dyn WorkChannel>, witness: &dyn Session) {
    if count(&mut *channel) {
        settle(&mut *channel, witness).await.unwrap_err();
        assert!(!channel.poll() && channel.replies().is_empty());
    }
    assert!(!count(&mut *channel));
    assert_eq!(load(witness, 0).await, Ok(0));
}

#[test]
fn a_lost_request_is_outstanding_until_it_has_landed_once() {
    let node = NodeProcess::start(true);
    run(async {
        let session = node.fabric().connect().await.unwrap();
        let mut channel = open(&*session).await;
        for before in 0..2u64 {
            lose_our_next_packet();
            assert!(count(&mut *channel));
            assert_eq!(load(&*session, 0).await, Ok(before));
            assert!(!channel.poll() && channel.replies().is_empty() && !count(&mut *channel));
            settle(&mut *channel, &*session).await.unwrap();
            assert_eq!(channel.replies(), before.to_le_bytes());
            assert_eq!(load(&*session, 0).await, Ok(before + 1));
        }
    });
}

#[test]
fn a_new_session_stops_a_request_that_is_being_sent_again() {
    let node = NodeProcess::start(true);
    run(async {
        let fabric = node.fabric();
        let session = fabric.connect().await.unwrap();
        let mut channel = open(&*session).await;
        lose_our_next_packet();
        assert!(count(&mut *channel));
        let successor = fabric.connect().await.unwrap();
        settle(&mut *channel, &*successor).await.unwrap_err();
        expect_dead(channel, &*successor).await;
    });
}

/// The session's thread does not run between the pause and the verb.
#[test]
fn a_client_that_was_frozen_for_the_keep_alive_lands_nothing() {
    let node = NodeProcess::start(true);
    run(async {
        let session = node.fabric().connect().await.unwrap();
        let mut channel = open(&*session).await;
        std::thread::sleep(KEEP_ALIVE + VOUCHED);
        assert!(!count(&mut *channel));
        expect_dead(channel, &*node.fabric().connect().await.unwrap()).await;
    });
}

#[test]
fn nothing_is_posted_to_a_node_that_has_stopped() {
    let node = NodeProcess::start(true);
    run(async {
        let session = node.fabric().connect().await.unwrap();
        let mut channel = open(&*session).await;
        node.process.stop();
        sleep(VOUCHED + PAUSE).await;
        assert!(!count(&mut *channel));
    });
}

#[test]
fn the_reset_of_either_device_breaks_the_channel_and_the_next_one_works() {
    for is_ours in [true, false] {
        let node = NodeProcess::start(true);
        run(async {
            let fabric = node.fabric();
            let session = fabric.connect().await.unwrap();
            let mut channel = open(&*session).await;
            lose_our_next_packet();
            assert!(count(&mut *channel));
            reset_devices(if is_ours { std::process::id() } else { node.process.id() });
            let successor = outlive(&*session, &fabric).await;
            settle(&mut *channel, &*successor).await.unwrap_err();
            expect_dead(channel, &*successor).await;
            let mut channel = open(&*successor).await;
            assert!(count(&mut *channel));
            settle(&mut *channel, &*successor).await.unwrap();
            assert_eq!(load(&*successor, 0).await, Ok(1));
        });
    }
}
