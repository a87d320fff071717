//! The background thread: one driver for each server, and a task that answers the workers' bell.
//! Each is a task of its own, so a silent server holds up no other.

mod clerk;
mod office;
mod runtime;

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::thread::JoinHandle;
use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use keelring_protocol::{Driver, Planner};

use clerk::Clerk;
use office::Office;
pub(crate) use runtime::{OsRuntime, outrank_workers, raise_priority, server};

use crate::handoff::Bell;
use crate::headroom::Headroom;
use crate::shared::Shared;
use crate::stats::ServerCounters;
use crate::{Busy, Error, Options, Result, clock};

/// A closing client waits this long for a server that does not answer.
const CLOSE_SILENCE: Duration = Duration::from_secs(1);

/// It waits this long for one that does, but takes no pages. Whatever it leaves behind is
/// reclaimed. A close that is moving has no limit, since a reclaimer would have to do the same
/// work.
const CLOSE_STALL: Duration = Duration::from_secs(30);

/// Starts a client's thread. It ends once the client is closing, and says how that went.
pub(crate) fn start(shared: Arc<Shared>, options: Options) -> Result<JoinHandle<Result<()>>> {
    let body = move || {
        let _stopped = Stopped(&shared);
        outrank_workers();
        let _headroom = Headroom::reserve();
        OsRuntime::new()?.block_on(run(shared.clone(), options))
    };
    let builder = std::thread::Builder::new().name("keelring-links".into());
    builder.spawn(body).map_err(Error::io("start the background thread"))
}

async fn run(shared: Arc<Shared>, options: Options) -> Result<()> {
    let listen = |bell: &Bell| bell.ear().map_err(Error::io("listen to an eventfd"));
    let ear = listen(&shared.bell)?;
    let office = Rc::new(Office::new(shared.clone()));
    let planner = Rc::new(RefCell::new(Planner::new(options.policy)));
    let phase = fastrand::u64(..);
    let drivers: Vec<_> = (shared.shelves.iter().enumerate())
        .map(|(index, shelf)| {
            let driver = Driver {
                server: server(&shared.pool, index, &options, phase, shelf.counters.clone()),
                name: options.name.clone(),
                planner: planner.clone(),
                desk: Rc::new(Clerk {
                    office: office.clone(),
                    server: index,
                    on_refill: options.on_refill,
                }),
            };
            tokio::task::spawn_local(async move { driver.run().await })
        })
        .collect();

    let answering = tokio::task::spawn_local({
        let office = office.clone();
        async move {
            while !office.shared.closing.load(Acquire)
                && let Ok(mut rung) = ear.readable().await
            {
                rung.clear_ready();
                office.answer();
            }
        }
    });
    _ = answering.await;
    office.answer();

    let closings = drivers.into_iter().zip(&shared.shelves).map(|(driver, shelf)| async move {
        match select(driver, pin!(patience(&shelf.counters))).await {
            Either::Left((Ok(()), _)) => Ending::Left,
            // The driver has panicked, so nothing of ours reaches the server.
            Either::Left((Err(_), _)) => Ending::Silent,
            Either::Right((ending, _)) => ending,
        }
    });
    let endings = join_all(closings).await;
    let abandoned = |ending| {
        let is_so = |&at: &usize| endings[at] == ending && office.stations[at].is_seated();
        Some((0..endings.len()).filter(is_so).collect::<crate::ServerSet>())
            .filter(|all| !all.is_empty())
    };
    let silent = abandoned(Ending::Silent).map(Busy::Unreachable);
    let stalled = abandoned(Ending::Stalled).map(Busy::Stalled);
    silent.or(stalled).map_or(Ok(()), |why| Err(Error::Busy(why)))
}

/// How a close went on one server.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Left,
    Silent,
    Stalled,
}

/// Ends when a closing client should give a server up.
async fn patience(counters: &ServerCounters) -> Ending {
    let (mut answered, mut moved, mut seen) = (clock::now(), clock::now(), 0);
    loop {
        tokio::time::sleep(CLOSE_SILENCE / 10).await;
        let (now, releasing) = (clock::now(), counters.releasing.get());
        if counters.problem.load().is_none() {
            answered = now;
        }
        if std::mem::replace(&mut seen, releasing) != releasing {
            moved = now;
        }
        if now >= answered + CLOSE_SILENCE {
            return Ending::Silent;
        } else if now >= moved + CLOSE_STALL {
            return Ending::Stalled;
        }
    }
}

/// Tells waiting workers that the thread has ended, however it did.
struct Stopped<'a>(&'a Shared);

impl Drop for Stopped<'_> {
    fn drop(&mut self) {
        self.0.stopped.store(true, Release);
        self.0.news.notify();
    }
}
