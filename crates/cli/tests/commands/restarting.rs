//! A rolling restart of the memory nodes' processes, under a job that uses parcels.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use keelring::{Client, Pool, Result};

use crate::fixture::{eventually, governed, spec};

/// Writes parcels, reads and lists those of earlier rounds, and frees them.
fn work(pool: &Pool, number: u8, rounds: &AtomicUsize, is_over: &AtomicBool) -> Result<()> {
    let client = Client::connect(pool, keelring::Options::default())?;
    let (group, mut kept) = (client.join_group("job", Duration::from_secs(60))?, Vec::new());
    for round in (0..=u8::MAX).cycle().take_while(|_| !is_over.load(Relaxed)) {
        let bytes = [number, round].repeat([1, 5_000, 300_000][usize::from(round) % 3]);
        kept.push((group.put(&[number], &bytes)?, bytes));
        for (reference, bytes) in &kept {
            let mut copy = vec![0; bytes.len()];
            client.open_parcel(reference)?.read_at(0, &mut copy)?;
            assert!(copy == *bytes);
        }
        if kept.len() == 4 {
            client.free_parcels(&[kept.remove(0).0])?;
        }
        if number == 0 {
            assert_eq!(group.list()?.iter().filter(|at| at.key == [0]).count(), kept.len());
        }
        rounds.fetch_add(1, Relaxed);
        std::thread::sleep(Duration::from_millis(2));
    }
    Ok(())
}

#[test]
fn a_rolling_restart_gives_readers_and_writers_of_parcels_no_error() {
    let mut cluster = governed(&spec(3));
    let (pool, rounds, is_over) =
        (cluster.pool().clone(), AtomicUsize::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let (pool, rounds, is_over) = (&pool, &rounds, &is_over);
        let workers = [0, 1, 2, 3].map(|at| scope.spawn(move || work(pool, at, rounds, is_over)));
        let await_progress = || {
            let goal = rounds.load(Relaxed) + 40;
            let has_ended = || workers.iter().any(|worker| worker.is_finished());
            eventually(|| (rounds.load(Relaxed) >= goal || has_ended()).then_some(()));
        };
        for (server, downtime) in [300, 3_000, 300].into_iter().enumerate() {
            await_progress();
            cluster.kill(server);
            std::thread::sleep(Duration::from_millis(downtime));
            cluster.restart(server).unwrap();
        }
        await_progress();
        is_over.store(true, Relaxed);
        workers.into_iter().for_each(|worker| worker.join().unwrap().unwrap());
    });
}
