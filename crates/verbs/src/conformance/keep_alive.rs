//! What stops a late WRITE: the keep-alive, and the next session of the same fabric.

use std::time::{Duration, Instant};

use tokio::time::{sleep, sleep_until};

use super::{KEY, Rig, batch_of, connect, load, store};
use crate::Queue::{Control, Data};
use crate::{Challenge, KEEP_ALIVE, Session};

const BEAT: Duration = Duration::from_millis(100);

/// An echo on the control queue covers the idle data queue as well.
pub async fn echoes_keep_both_queues_alive<R: Rig>() {
    let rig = R::start(true);
    let session = connect(&rig).await;
    assert!(session.greeting().keep_alive);
    session.post(Data, store(0, 1)).await.unwrap();
    let (start, first) = (Instant::now(), session.challenge());
    while start.elapsed() < KEEP_ALIVE + 10 * BEAT {
        load(&*session, Control, 0).await.unwrap();
        sleep(BEAT).await;
    }
    assert!(session.challenge() > first);
    session.post(Data, store(0, 2)).await.unwrap();
}

/// Nor does an echo that comes too late revive the session.
pub async fn traffic_without_echoes_keeps_nothing_alive<R: Rig>() {
    let rig = R::start(true);
    let session = connect(&rig).await;
    dies_by(Instant::now() + KEEP_ALIVE, &rig, &*session).await;
}

/// Not from when it arrived: a client that slept on a challenge gains nothing.
pub async fn an_echo_counts_from_when_it_was_issued<R: Rig>() {
    let rig = R::start(true);
    let session = connect(&rig).await;
    session.post(Control, store(8, 1)).await.unwrap();
    let (received, challenge) = (Instant::now(), session.challenge());
    sleep(KEEP_ALIVE / 2).await;
    session.echo(challenge);
    dies_by(received + KEEP_ALIVE, &rig, &*session).await;
}

/// A client cannot buy itself an endless life.
pub async fn a_challenge_that_was_never_issued_counts_for_nothing<R: Rig>() {
    let rig = R::start(true);
    let session = connect(&rig).await;
    let greeted = Instant::now();
    session.echo(Challenge(u64::MAX - 1));
    dies_by(greeted + KEEP_ALIVE, &rig, &*session).await;
}

/// Keeps a session busy until shortly before `deadline`, and checks that nothing runs after it.
async fn dies_by(deadline: Instant, rig: &impl Rig, session: &dyn Session) {
    while Instant::now() + 2 * BEAT < deadline {
        let _ = session.post(Data, store(8, 1)).await;
        sleep(BEAT).await;
    }
    sleep_until(deadline.into()).await;
    session.echo(session.challenge());
    let late = [session.post(Data, store(0, 1)), session.post(Control, store(0, 1))];
    for result in late {
        assert!(result.await.is_err());
    }
    assert_eq!(load(&*connect(rig).await, Control, 0).await, Ok(0));
}

/// Other fabrics' sessions go on.
pub async fn a_new_session_ends_its_predecessor<R: Rig>() {
    let rig = R::start(true);
    let (fabric, bystander) = (rig.fabric(KEY), connect(&rig).await);
    for queue in [Control, Data] {
        let earlier = fabric.connect().await.unwrap();
        assert_eq!(load(&*earlier, queue, 0).await, Ok(0));
        let later = fabric.connect().await.unwrap();
        assert!(earlier.post(queue, store(0, 1)).await.is_err());
        assert_eq!(load(&*later, queue, 0).await, Ok(0));
        assert_eq!(load(&*bystander, queue, 0).await, Ok(0));
    }
}

/// Whatever it had in flight has run by the time of the greeting, or never will.
pub async fn a_predecessor_has_nothing_left_to_run<R: Rig>() {
    let rig = R::start(true);
    let fabric = rig.fabric(KEY);
    let earlier = fabric.connect().await.unwrap();
    load(&*earlier, Data, 0).await.unwrap();
    let count = batch_of(|batch| (0..1000).map(|_| batch.faa(0, 1)).last());
    for _ in 0..300 {
        drop(earlier.post(Data, count.clone()));
    }
    let later = fabric.connect().await.unwrap();
    let counted = load(&*later, Control, 0).await.unwrap();
    sleep(3 * BEAT).await;
    assert_eq!(load(&*later, Control, 0).await, Ok(counted));
}

/// Neither time nor a successor ends them.
pub async fn sessions_live_on_without_the_keep_alive<R: Rig>() {
    let rig = R::start(false);
    let fabric = rig.fabric(KEY);
    let earlier = fabric.connect().await.unwrap();
    assert!(!earlier.greeting().keep_alive);
    let later = fabric.connect().await.unwrap();
    sleep(KEEP_ALIVE + 5 * BEAT).await;
    earlier.post(Data, store(0, 1)).await.unwrap();
    assert_eq!(load(&*later, Control, 0).await, Ok(1));
}
