//! How sessions fail to begin, and how they end.

use std::time::{Duration, Instant};

use keelring_verbs::channel::Class::Small;
use keelring_verbs::{
    ConnectError, Key, SILENCE_MAX, WORK_LIST_BYTES_MAX, WORK_LIST_VERBS_MAX, WorkList,
};

use super::channels::{open, put};
use super::{Fixture, KEY, REGION_LEN, connect, load, store, work_list_of};

/// The node must also go on serving a client that has the right key.
pub async fn a_wrong_key_is_refused<R: Fixture>() {
    let fixture = R::start(true);
    let mut key = *KEY.as_bytes();
    key[31] ^= 1;
    let key = Key::from_bytes(key);
    assert_eq!(fixture.fabric(key).connect().await.err(), Some(ConnectError::WrongKey));
    assert_eq!(load(&*connect(&fixture).await, 0).await, Ok(0));
}

/// That must also hold when the verb's end wraps around the address space.
pub async fn a_verb_out_of_range_ends_only_its_session<R: Fixture>() {
    each_ends_only_its_session::<R>([
        work_list_of(|work| work.read(REGION_LEN - 7, 8)),
        work_list_of(|work| work.write(REGION_LEN, &[1])),
        work_list_of(|work| work.read(u64::MAX - 3, 8)),
        work_list_of(|work| work.write(u64::MAX - 7, &[1; 16])),
        work_list_of(|work| work.cas(REGION_LEN, 0, 1)),
        work_list_of(|work| work.faa(1 << 63, 1)),
    ])
    .await;
}

/// An atomic needs a multiple of eight.
pub async fn a_misaligned_atomic_ends_only_its_session<R: Fixture>() {
    let lists = [work_list_of(|work| work.cas(4, 0, 1)), work_list_of(|work| work.faa(1, 1))];
    each_ends_only_its_session::<R>(lists).await;
}

/// One verb or one byte too many is enough.
pub async fn an_oversized_work_list_ends_only_its_session<R: Fixture>() {
    each_ends_only_its_session::<R>([
        work_list_of(|work| (0..=WORK_LIST_VERBS_MAX).for_each(|_| work.write(0, &[1]))),
        work_list_of(|work| work.read(0, WORK_LIST_BYTES_MAX + 1)),
        work_list_of(|work| work.write(0, &vec![1; WORK_LIST_BYTES_MAX + 1])),
    ])
    .await;
}

/// Nothing behind a bad work list runs, its session's channels end too, and nobody else
/// notices.
async fn each_ends_only_its_session<R: Fixture>(bad: impl IntoIterator<Item = WorkList>) {
    let fixture = R::start(false);
    let bystander = connect(&fixture).await;
    for work in bad {
        let session = connect(&fixture).await;
        let channel = put(open(&*session, Small), 0, 0).await.unwrap();
        let refused = session.post(work);
        let behind = session.post(store(0, 1));
        assert!(refused.await.is_err() && behind.await.is_err());
        assert!(put(channel, 0, 2).await.is_err());
        assert_eq!(load(&*bystander, 0).await, Ok(0));
    }
}

/// Work lists that are posted after the end must never run.
pub async fn ending_a_session_fails_all_its_work_lists<R: Fixture>() {
    let fixture = R::start(true);
    let session = connect(&fixture).await;
    let channel = put(open(&*session, Small), 16, 1).await.unwrap();
    let outstanding = session.post(store(8, 1));
    session.end();
    assert!(put(channel, 0, 1).await.is_err());
    assert!(outstanding.await.is_err() && session.post(store(0, 1)).await.is_err());
    assert_eq!(load(&*connect(&fixture).await, 0).await, Ok(0));
}

/// Neither answer takes long.
pub async fn a_stopped_node_is_in_doubt_and_then_unreachable<R: Fixture>() {
    let mut fixture = R::start(true);
    let fabric = fixture.fabric(KEY);
    let session = fabric.connect().await.unwrap();
    fixture.stop();
    let stopped = Instant::now();
    assert!(load(&*session, 0).await.is_err());
    assert!(matches!(fabric.connect().await, Err(ConnectError::Unreachable(_))));
    assert!(stopped.elapsed() < 5 * SILENCE_MAX);
}

/// No session outlives its node.
pub async fn a_restart_keeps_the_bytes_and_changes_the_incarnation<R: Fixture>() {
    let mut fixture = R::start(true);
    let fabric = fixture.fabric(KEY);
    let before = fabric.connect().await.unwrap();
    let channel = put(open(&*before, Small), REGION_LEN - 8, 77).await.unwrap();
    fixture.stop();
    let stopped = Instant::now();
    fixture.resume();
    assert!(put(channel, REGION_LEN - 8, 78).await.is_err());
    assert!(before.post(store(REGION_LEN - 8, 78)).await.is_err());
    let after = fabric.connect().await.unwrap();
    assert_eq!(load(&*after, REGION_LEN - 8).await, Ok(77));
    assert_ne!(after.server_hello().incarnation, before.server_hello().incarnation);
    assert!(after.server_hello().uptime <= stopped.elapsed());
}

/// That must hold whether the pause begins before the work list has left, or after.
pub async fn a_pause_of_the_client_is_not_silence<R: Fixture>() {
    let fixture = R::start(false);
    let session = connect(&fixture).await;
    for has_left in [false, true] {
        let outstanding = [session.post(store(0, 1)), session.post(store(8, 1))];
        if has_left {
            keelring_verbs::event_loop::yield_now().await;
        }
        std::thread::sleep(SILENCE_MAX + Duration::from_millis(300));
        for result in outstanding {
            result.await.unwrap();
        }
    }
}
