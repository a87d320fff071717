use std::io::Write;
use std::os::unix::net::UnixStream;

use futures_util::future::{join, join_all, select};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;

use super::*;

const MS: Duration = Duration::from_millis(1);

/// Runs a case with Tokio and without, since the loop then sleeps in another way.
fn both_ways(case: impl AsyncFn()) {
    EventLoop::new().unwrap().block_on(case());
    EventLoop::new().unwrap().block_on(with_tokio(case()));
}

fn times_asleep() -> u64 {
    let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
    line.unwrap().trim().parse().unwrap()
}

fn pair() -> (Watched<UnixStream>, UnixStream) {
    let (ours, theirs) = UnixStream::pair().unwrap();
    ours.set_nonblocking(true).unwrap();
    (Watched::new(ours).unwrap(), theirs)
}

#[test]
fn sleeps_end_at_their_deadlines_and_one_that_was_dropped_is_forgotten() {
    both_ways(async || {
        let began = now();
        let sleep = async |millis: u64| {
            let deadline = began + millis * 1_000_000;
            select(sleep_until(u64::MAX), sleep_until(deadline)).await;
            assert!(now() >= deadline);
        };
        join(sleep(20), join(sleep(0), sleep(20))).await;
        assert!(current().timers.sleepers.borrow().is_empty());
    });
}

/// Other threads can add to the count, by holding a lock of the kernel's. So the least counts.
#[test]
fn a_long_sleep_wakes_the_thread_once_also_after_tokio_was_used() {
    let event_loop = EventLoop::new().unwrap();
    event_loop.block_on(with_tokio(async { tokio::time::sleep(MS).await }));
    let wake_ups = (0..4).map(|_| {
        let before = times_asleep();
        event_loop.block_on(async {
            select(sleep(50 * MS), std::future::ready(())).await;
            sleep(150 * MS).await;
        });
        times_asleep() - before
    });
    assert!(wake_ups.min() <= Some(1));
}

/// A wake-up that was lost would hang this test.
#[test]
fn other_threads_wake_any_of_many_tasks() {
    both_ways(async || {
        for _ in 0..50 {
            let (senders, ends): (Vec<_>, Vec<_>) = (0..200)
                .map(|_| {
                    let ((sender, woken), (done, end)) = (oneshot::channel(), oneshot::channel());
                    spawn(async { done.send(woken.await) });
                    (sender, end)
                })
                .unzip();
            std::thread::spawn(|| senders.into_iter().for_each(|it| it.send(()).unwrap()));
            assert!(join_all(ends).await.iter().all(|end| *end == Ok(Ok(()))));
        }
    });
}

#[test]
fn neither_a_busy_task_nor_a_panic_stops_sockets_and_timers() {
    both_ways(async || {
        spawn(async { panic!("this is meant") });
        spawn(async {
            loop {
                yield_to_tasks().await;
            }
        });
        let (ours, mut theirs) = pair();
        sleep(MS).await;
        with_tokio(async { tokio::time::sleep(MS).await }).await;
        theirs.write_all(&[7]).unwrap();
        assert_eq!((&ours).read_u8().await.unwrap(), 7);
    });
}

#[test]
fn a_full_socket_is_waited_for_and_its_end_is_seen_behind_a_short_read() {
    both_ways(async || {
        let (ours, theirs) = pair();
        theirs.set_nonblocking(true).unwrap();
        let theirs = Watched::new(theirs).unwrap();
        spawn(async move { (&theirs).write_all(&vec![7; 1 << 22]).await });
        assert_eq!((&ours).read_to_end(&mut Vec::new()).await.unwrap(), 1 << 22);
    });
}

#[test]
fn a_task_of_tokios_can_sleep_on_the_loop() {
    let task = async { tokio::task::spawn_local(sleep(5 * MS)).await };
    EventLoop::new().unwrap().block_on(with_tokio(task)).unwrap();
}
