//! How sessions fail to begin, and how they end.

use std::time::{Duration, Instant};

use super::{KEY, REGION_LEN, Rig, batch_of, connect, load, store};
use crate::Queue::{Control, Data};
use crate::{BATCH_BYTES_MAX, BATCH_VERBS_MAX, Batch, ConnectError, SILENCE_MAX};

/// And the node goes on serving the right one.
pub async fn a_wrong_key_is_refused<R: Rig>() {
    let rig = R::start(true);
    let mut key = KEY;
    key.0[31] ^= 1;
    assert_eq!(rig.fabric(key).connect().await.err(), Some(ConnectError::WrongKey));
    assert_eq!(load(&*connect(&rig).await, Control, 0).await, Ok(0));
}

/// Also when its end wraps around the address space.
pub async fn a_verb_out_of_range_ends_only_its_session<R: Rig>() {
    each_ends_only_its_session::<R>([
        batch_of(|batch| batch.read(REGION_LEN - 7, 8)),
        batch_of(|batch| batch.write(REGION_LEN, &[1])),
        batch_of(|batch| batch.read(u64::MAX - 3, 8)),
        batch_of(|batch| batch.write(u64::MAX - 7, &[1; 16])),
        batch_of(|batch| batch.cas(REGION_LEN, 0, 1)),
        batch_of(|batch| batch.faa(1 << 63, 1)),
    ])
    .await;
}

/// An atomic needs a multiple of eight.
pub async fn a_misaligned_atomic_ends_only_its_session<R: Rig>() {
    let batches = [batch_of(|batch| batch.cas(4, 0, 1)), batch_of(|batch| batch.faa(1, 1))];
    each_ends_only_its_session::<R>(batches).await;
}

/// One verb or one byte too many is enough.
pub async fn an_oversized_batch_ends_only_its_session<R: Rig>() {
    each_ends_only_its_session::<R>([
        batch_of(|batch| (0..=BATCH_VERBS_MAX).for_each(|_| batch.write(0, &[1]))),
        batch_of(|batch| batch.read(0, BATCH_BYTES_MAX + 1)),
        batch_of(|batch| batch.write(0, &vec![1; BATCH_BYTES_MAX + 1])),
    ])
    .await;
}

/// Nothing behind a bad batch runs, its session's other queue ends too, and nobody else notices.
async fn each_ends_only_its_session<R: Rig>(bad: impl IntoIterator<Item = Batch>) {
    let rig = R::start(false);
    let bystander = connect(&rig).await;
    for batch in bad {
        for (queue, other) in [(Control, Data), (Data, Control)] {
            let session = connect(&rig).await;
            assert_eq!(load(&*session, other, 0).await, Ok(0));
            let refused = session.post(queue, batch.clone());
            let behind = session.post(queue, store(0, 1));
            assert!(refused.await.is_err() && behind.await.is_err());
            assert!(session.post(other, store(0, 2)).await.is_err());
            assert_eq!(load(&*bystander, Control, 0).await, Ok(0));
        }
    }
}

/// Those posted after the end never run.
pub async fn ending_a_session_fails_all_its_batches<R: Rig>() {
    let rig = R::start(true);
    let session = connect(&rig).await;
    let outstanding = [session.post(Control, store(8, 1)), session.post(Data, store(16, 1))];
    session.end();
    let later = [session.post(Control, store(0, 1)), session.post(Data, store(0, 1))];
    for result in outstanding.into_iter().chain(later) {
        assert!(result.await.is_err());
    }
    assert_eq!(load(&*connect(&rig).await, Control, 0).await, Ok(0));
}

/// Neither answer takes long.
pub async fn a_stopped_node_is_in_doubt_and_then_unreachable<R: Rig>() {
    let mut rig = R::start(true);
    let fabric = rig.fabric(KEY);
    let session = fabric.connect().await.unwrap();
    rig.stop();
    let stopped = Instant::now();
    assert!(load(&*session, Control, 0).await.is_err());
    assert!(matches!(fabric.connect().await, Err(ConnectError::Unreachable(_))));
    assert!(stopped.elapsed() < 5 * SILENCE_MAX);
}

/// No session outlives its node.
pub async fn a_restart_keeps_the_bytes_and_changes_the_registration<R: Rig>() {
    let mut rig = R::start(true);
    let fabric = rig.fabric(KEY);
    let before = fabric.connect().await.unwrap();
    before.post(Data, store(REGION_LEN - 8, 77)).await.unwrap();
    rig.stop();
    let stopped = Instant::now();
    rig.resume();
    assert!(before.post(Data, store(REGION_LEN - 8, 78)).await.is_err());
    let after = fabric.connect().await.unwrap();
    assert_eq!(load(&*after, Control, REGION_LEN - 8).await, Ok(77));
    assert_ne!(after.greeting().registration, before.greeting().registration);
    assert!(after.greeting().uptime <= stopped.elapsed());
}

/// Whether it strikes before the batch has left, or after.
pub async fn a_pause_of_the_client_is_not_silence<R: Rig>() {
    let rig = R::start(false);
    let session = connect(&rig).await;
    for has_left in [false, true] {
        let outstanding = [session.post(Control, store(0, 1)), session.post(Data, store(8, 1))];
        if has_left {
            tokio::task::yield_now().await;
        }
        std::thread::sleep(SILENCE_MAX + Duration::from_millis(300));
        for result in outstanding {
            result.await.unwrap();
        }
    }
}
