//! What stops a late WRITE: the keep-alive, and the next session of the same fabric.

use std::time::{Duration, Instant};

use keelring_verbs::channel::Class;
use keelring_verbs::event_loop::sleep;
use keelring_verbs::{KEEP_ALIVE, KeepAliveToken, Session};

use super::channels::{open, put};
use super::{Fixture, KEY, connect, load, sleep_until, store, work_list_of};

const BEAT: Duration = Duration::from_millis(100);

/// For longer than the keep-alive itself.
pub async fn acks_keep_a_session_alive<R: Fixture>() {
    let fixture = R::start(true);
    let session = connect(&fixture).await;
    assert!(session.server_hello().keep_alive);
    session.post(store(0, 1)).await.unwrap();
    let (start, first) = (Instant::now(), session.token());
    while start.elapsed() < KEEP_ALIVE + 10 * BEAT {
        load(&*session, 0).await.unwrap();
        sleep(BEAT).await;
    }
    assert!(session.token() > first);
    session.post(store(0, 2)).await.unwrap();
}

/// An ack that comes too late must not revive the session either.
pub async fn traffic_without_acks_keeps_nothing_alive<R: Fixture>() {
    let fixture = R::start(true);
    let session = connect(&fixture).await;
    dies_by(Instant::now() + KEEP_ALIVE, &fixture, &*session).await;
}

/// The time does not count from when the ack arrived, so a client gains nothing by sending an old
/// token late.
pub async fn an_ack_counts_from_when_it_was_issued<R: Fixture>() {
    let fixture = R::start(true);
    let session = connect(&fixture).await;
    session.post(store(8, 1)).await.unwrap();
    let (received, token) = (Instant::now(), session.token());
    sleep(KEEP_ALIVE / 2).await;
    session.ack(token);
    dies_by(received + KEEP_ALIVE, &fixture, &*session).await;
}

/// A client cannot buy itself an endless life.
pub async fn a_token_that_was_never_issued_counts_for_nothing<R: Fixture>() {
    let fixture = R::start(true);
    let session = connect(&fixture).await;
    let hello_at = Instant::now();
    session.ack(KeepAliveToken(u64::MAX - 1));
    dies_by(hello_at + KEEP_ALIVE, &fixture, &*session).await;
}

/// A guess that is behind the node's clock extends the session. One that is ahead counts neither then nor later.
pub async fn a_guess_counts_only_if_it_is_behind<R: Fixture>() {
    let fixture = R::start(true);
    let session = connect(&fixture).await;
    let (hello_at, first) = (Instant::now(), session.token());
    let guess = |passed: Duration| KeepAliveToken(first.0 + passed.as_nanos() as u64);
    sleep(15 * BEAT).await;
    session.guess(guess(10 * BEAT));
    session.guess(guess(KEEP_ALIVE));
    sleep_until(hello_at + KEEP_ALIVE + BEAT).await;
    session.post(store(8, 1)).await.unwrap();
    dies_by(hello_at + KEEP_ALIVE + 10 * BEAT, &fixture, &*session).await;
}

/// Nothing can be written on an old channel or on a new one, until the next ack.
pub async fn a_guess_keeps_no_channel_alive<R: Fixture>() {
    let fixture = R::start(true);
    let session = connect(&fixture).await;
    let old = put(open(&*session, Class::Small), 0, 1).await.unwrap();
    let (acked_by, newest) = (Instant::now(), session.token());
    sleep(20 * BEAT).await;
    session.guess(KeepAliveToken(newest.0 + (20 * BEAT).as_nanos() as u64));
    sleep_until(acked_by + KEEP_ALIVE).await;
    for channel in [old, open(&*session, Class::Small)] {
        assert!(put(channel, 0, 2).await.is_err());
    }
    assert_eq!(load(&*session, 0).await, Ok(1));
    put(open(&*session, Class::Small), 0, 3).await.unwrap();
    assert_eq!(load(&*session, 0).await, Ok(3));
}

/// Keeps a session busy until shortly before `deadline`, and checks that nothing runs after it.
async fn dies_by(deadline: Instant, fixture: &impl Fixture, session: &dyn Session) {
    while Instant::now() + 2 * BEAT < deadline {
        let _ = session.post(store(8, 1)).await;
        sleep(BEAT).await;
    }
    sleep_until(deadline).await;
    session.ack(session.token());
    assert!(session.post(store(0, 1)).await.is_err());
    assert_eq!(load(&*connect(fixture).await, 0).await, Ok(0));
}

/// Other fabrics' sessions go on.
pub async fn a_new_session_ends_its_predecessor<R: Fixture>() {
    let fixture = R::start(true);
    let (fabric, bystander) = (fixture.fabric(KEY), connect(&fixture).await);
    let earlier = fabric.connect().await.unwrap();
    assert_eq!(load(&*earlier, 0).await, Ok(0));
    let later = fabric.connect().await.unwrap();
    assert!(earlier.post(store(0, 1)).await.is_err());
    assert_eq!(load(&*later, 0).await, Ok(0));
    assert_eq!(load(&*bystander, 0).await, Ok(0));
}

/// Whatever the old session had in flight has run by the time of the server hello, or never will.
pub async fn a_predecessor_has_nothing_left_to_run<R: Fixture>() {
    let fixture = R::start(true);
    let fabric = fixture.fabric(KEY);
    let earlier = fabric.connect().await.unwrap();
    load(&*earlier, 0).await.unwrap();
    let count = work_list_of(|work| (0..1000).map(|_| work.faa(0, 1)).last());
    for _ in 0..300 {
        drop(earlier.post(count.clone()));
    }
    let later = fabric.connect().await.unwrap();
    let counted = load(&*later, 0).await.unwrap();
    sleep(3 * BEAT).await;
    assert_eq!(load(&*later, 0).await, Ok(counted));
}

/// Neither time nor a successor ends them.
pub async fn sessions_live_on_without_the_keep_alive<R: Fixture>() {
    let fixture = R::start(false);
    let fabric = fixture.fabric(KEY);
    let earlier = fabric.connect().await.unwrap();
    assert!(!earlier.server_hello().keep_alive);
    let later = fabric.connect().await.unwrap();
    sleep(KEEP_ALIVE + 5 * BEAT).await;
    earlier.post(store(0, 1)).await.unwrap();
    assert_eq!(load(&*later, 0).await, Ok(1));
}
