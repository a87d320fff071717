//! The figures of `journal/370-wardens-decide-with-raft.md`.
//!
//!     cargo test -p keelring-warden --test processes speed -- --ignored --nocapture --test-threads 1

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use keelring::admin::Wardens;
use keelring::parts::run_event_loop;
use keelring_harness::fixture::TIMEOUT;
use keelring_protocol::council::encode;

use crate::council::Council;
use crate::ledger::Question;

async fn commit(wardens: &Wardens) {
    let question = Question { token: Some(0), from: usize::MAX, known: 0 };
    wardens.call(&encode(&question), TIMEOUT).await.unwrap();
}

fn show(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [least, median, p99, most] = [0, 50, 99, 100].map(|at| times[(times.len() - 1) * at / 100]);
    println!(
        "{what}: {} times, least {least:.1?}, median {median:.1?}, p99 {p99:.1?}, most {most:.1?}",
        times.len()
    );
}

#[test]
#[ignore = "it is a benchmark"]
fn from_a_fault_to_the_next_commit() {
    let mut council = Council::start(3);
    let mut measure = |what, count, fault: fn(&mut Council, usize)| {
        let times = (0..count).map(|_| {
            let leader = council.settle();
            let timing = async {
                let wardens = Wardens::new(&council.servers.pool);
                commit(&wardens).await;
                let start = Instant::now();
                fault(&mut council, leader);
                commit(&wardens).await;
                start.elapsed()
            };
            let time = run_event_loop(timing).unwrap();
            council.processes.values_mut().for_each(|process| process.resume());
            time
        });
        show(what, times.collect());
    };
    measure("leader killed", 20, |council, leader| drop(council.processes.remove(&leader)));
    measure("leader paused", 10, |council, leader| {
        council.processes.get_mut(&leader).unwrap().pause()
    });
    measure("all restarted", 10, |council, _| {
        council.processes.clear();
        council.start_missing();
    });
}

#[test]
#[ignore = "it is a benchmark"]
fn the_leaders_processor_time() {
    const CLIENTS: u32 = 50;
    let mut council = Council::start(3);
    let leader = council.settle();
    let id = council.processes.get_mut(&leader).unwrap().child().id();
    let ticks = || -> f64 {
        let stat = std::fs::read_to_string(format!("/proc/{id}/stat")).unwrap();
        stat.split(' ').skip(13).take(2).map(|field| field.parse::<f64>().unwrap()).sum()
    };
    for rate in [0, 100, 1000].repeat(3) {
        let (start, before, span) = (Instant::now(), ticks(), Duration::from_secs(10));
        let client = async |first| {
            let (wardens, mut times) = (Wardens::new(&council.servers.pool), Vec::new());
            for serial in (first..10 * rate).step_by(CLIENTS as usize) {
                let due = start + Duration::from_secs(serial.into()) / rate;
                tokio::time::sleep_until(due.into()).await;
                commit(&wardens).await;
                times.push(due.elapsed());
            }
            tokio::time::sleep_until((start + span).into()).await;
            times
        };
        let times = run_event_loop(join_all((0..CLIENTS).map(client))).unwrap().concat();
        println!(
            "{rate} commits/s: {:.1}% of a core",
            (ticks() - before) / start.elapsed().as_secs_f64()
        );
        if rate > 0 {
            show("  from when a commit was due", times);
        }
    }
}
