//! The NIC model. A busy machine only makes things slower, so these check lower bounds and order.

use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{join_all, try_join_all};
use keelring_conformance::channels::{open, put, transfer};
use keelring_conformance::{connect, load, run, store, work_list_of};
use keelring_verbs::channel::Class::Small;
use keelring_verbs::channel::Direction::Read;
use keelring_verbs::{SILENCE_MAX, WorkList};

use crate::TcpFixture;

fn atomics(count: usize) -> WorkList {
    work_list_of(|work| (0..count).map(|_| work.faa(0, 1)).last())
}

#[test]
fn a_round_trip_takes_the_latency_and_pipelined_ones_share_it() {
    let latency = Duration::from_millis(100);
    let fixture = TcpFixture::with(|config| config.latency = latency);
    run(async {
        let session = connect(&fixture).await;
        let start = Instant::now();
        try_join_all((0..100).map(|_| session.post(store(0, 1)))).await.unwrap();
        assert!((latency..50 * latency).contains(&start.elapsed()));
    });
}

#[test]
fn the_cap_on_atomics_is_for_the_whole_node() {
    let fixture = TcpFixture::with(|config| (config.atomics_per_s, config.threads) = (10_000, 4));
    run(async {
        let sessions = join_all((0..4).map(|_| connect(&fixture))).await;
        let start = Instant::now();
        try_join_all(sessions.iter().map(|one| one.post(atomics(1000)))).await.unwrap();
        assert!(start.elapsed() >= Duration::from_millis(400));
        assert_eq!(load(&*sessions[0], 0).await, Ok(4000));
    });
}

#[test]
fn a_queued_atomic_holds_up_its_own_queue_and_no_other() {
    let fixture = TcpFixture::with(|config| (config.atomics_per_s, config.threads) = (1000, 1));
    run(async {
        let session = connect(&fixture).await;
        let (channel, mut word) = (put(open(&*session, Small), 0, 0).await.unwrap(), [1; 8]);
        let mut queued = session.post(atomics(700));
        let mut behind = WorkList::new();
        let counter = behind.read_word(0);
        let behind = session.post(behind);
        tokio::task::yield_now().await;
        transfer(channel, Read, 0, &mut word).await.unwrap();
        assert_eq!(word, [0; 8]);
        assert!((&mut queued).now_or_never().is_none());
        assert_eq!(behind.await.unwrap().word(counter), 700);
    });
}

#[test]
fn a_silent_node_ends_the_session_although_posting_goes_on() {
    let fixture = TcpFixture::with(|config| {
        (config.latency, config.keep_alive) = (Duration::from_secs(60), false);
    });
    run(async {
        let session = connect(&fixture).await;
        let start = Instant::now();
        let mut first = session.post(store(0, 1));
        let outcome = loop {
            match tokio::time::timeout(Duration::from_millis(50), &mut first).await {
                Ok(outcome) => break outcome,
                Err(_) => drop(session.post(store(0, 1))),
            }
        };
        assert!(outcome.unwrap_err().to_string().contains("no answer"));
        assert!((SILENCE_MAX..3 * SILENCE_MAX).contains(&start.elapsed()));
    });
}

#[test]
fn a_missing_fence_shows() {
    let fixture = TcpFixture::with(|_| {});
    run(async {
        let session = connect(&fixture).await;
        for fenced in [false, true] {
            let mut overtaken = 0;
            for _ in 0..32 {
                let mut work = store(0, 0);
                let read = work.read_word(0);
                if fenced {
                    work.fence();
                }
                work.write(0, &[1]);
                overtaken += session.post(work).await.unwrap().word(read);
            }
            assert_eq!(overtaken == 0, fenced);
        }
    });
}
