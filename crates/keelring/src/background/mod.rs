//! The background thread: one link for each server, and a task that answers the workers' bell.
//! Each is a task of its own, so a silent server holds up no other.

mod clerk;
mod host;
mod office;
mod transfer;

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::thread::JoinHandle;
use std::time::Duration;

use futures_util::future::{Either, select};
use keelring_protocol::Link;

use clerk::Clerk;
pub(crate) use host::{Runtime, outrank_workers, server};
use office::Office;

use crate::handoff::Bell;
use crate::shared::Shared;
use crate::{Busy, Error, Options, Result, clock};

/// A closing client waits this long for a server that does not answer.
const CLOSE_SILENCE: Duration = Duration::from_secs(1);

/// It waits this long for one that does. Whatever it leaves behind is adopted.
const CLOSE_MAX: Duration = Duration::from_secs(30);

/// Starts a client's thread. It ends once the client is closing, and says how that went.
pub(crate) fn start(shared: Arc<Shared>, options: Options) -> Result<JoinHandle<Result<()>>> {
    let body = move || {
        let _stopped = Stopped(&shared);
        outrank_workers();
        Runtime::new()?.block_on(run(shared.clone(), options))
    };
    let builder = std::thread::Builder::new().name("keelring-links".into());
    builder.spawn(body).map_err(Error::io("start the background thread"))
}

async fn run(shared: Arc<Shared>, options: Options) -> Result<()> {
    let listen = |bell: &Bell| bell.ear().map_err(Error::io("listen to an eventfd"));
    let ear = listen(&shared.bell)?;
    let office = Rc::new(Office::new(shared.clone()));
    tokio::task::spawn_local(transfer::serve(office.clone(), listen(&shared.transfer_bell)?));
    let phase = fastrand::u64(..);
    let links: Vec<_> = (shared.shelves.iter().enumerate())
        .map(|(index, shelf)| {
            let link = Link {
                server: server(&shared.pool, index, &options, phase, shelf.activity.clone()),
                name: options.name.clone(),
                policy: options.policy,
                desk: Rc::new(Clerk { office: office.clone(), server: index }),
            };
            tokio::task::spawn_local(async move { link.run().await })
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

    let mut abandoned = Vec::new();
    let began = clock::now();
    for (server, link) in links.into_iter().enumerate() {
        let hopeless = async {
            let silent = || shared.shelves[server].activity.problem.load().is_some();
            while clock::now() < began + if silent() { CLOSE_SILENCE } else { CLOSE_MAX } {
                tokio::time::sleep(CLOSE_SILENCE / 10).await;
            }
        };
        let left = matches!(select(link, pin!(hopeless)).await, Either::Left((Ok(()), _)));
        if !left && office.counters[server].is_seated() {
            abandoned.push(server);
        }
    }
    if abandoned.is_empty() { Ok(()) } else { Err(Error::Busy(Busy::Unreachable(abandoned))) }
}

/// Tells waiting workers that the thread has ended, however it did.
struct Stopped<'a>(&'a Shared);

impl Drop for Stopped<'_> {
    fn drop(&mut self) {
        self.0.stopped.store(true, Release);
        self.0.news.notify();
    }
}
