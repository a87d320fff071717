//! How much of the pool is free, and which of its servers are leaving.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use futures_util::{StreamExt, stream};
use keelring_protocol::admin::snapshot;
use keelring_verbs::event_loop::sleep;
use serde::Serialize;

use crate::admin::ServerState;
use crate::admin::blocking::{dial, on_event_loop};
use crate::os::clock;
use crate::os::lock::lock;
use crate::{Busy, Client, Error, Result, ServerSet};

/// How long a server may take to say what it has, and how many are asked at once.
const ANSWER_TIME: Duration = Duration::from_secs(3);
const ASKED_MAX: usize = 32;

/// A thread that waits for a drain looks this often. The news itself takes up to a renewal.
const LOOK: Duration = Duration::from_millis(50);

/// The pages of the servers that lend and have answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Space {
    /// All of their pages.
    pub pages: u64,
    /// Those that no client and no group holds. A client's reserve counts as held.
    pub free: u64,
    /// How many servers have not answered.
    pub silent_servers: u64,
}

/// The state of the pool.
impl Client {
    /// Asks every server how many of its pages are free, whether or not this client uses that server.
    ///
    /// The call opens a brief connection to each, so make it for a query and not for a grab. An
    /// operator's limit may allow this client fewer pages than are free.
    ///
    /// # Errors
    ///
    /// [`Busy::Unreachable`] if no server answers within 3 s, [`Error::Io`] or [`Error::Forked`].
    pub fn space(&self) -> Result<Space> {
        let pool = self.shared()?.pool.load_full();
        let answers: Vec<_> = on_event_loop(async || {
            let ask = async |server| {
                let look = async { snapshot(&dial(&pool, server).open().await?).await };
                match select(pin!(look), pin!(sleep(ANSWER_TIME))).await {
                    Either::Left((answer, _)) => {
                        answer.ok().map(|it| (it.state, it.geometry, it.free))
                    }
                    Either::Right(_) => None,
                }
            };
            stream::iter(pool.numbers()).map(ask).buffer_unordered(ASKED_MAX).collect().await
        })?;
        let mut space = Space::default();
        for answer in &answers {
            match answer {
                Some((ServerState::Active, geometry, free)) => {
                    space.pages += u64::from(geometry.pages);
                    space.free += free;
                }
                Some(_) => {}
                None => space.silent_servers += 1,
            }
        }
        match answers.iter().any(Option::is_some) {
            true => Ok(space),
            false => Err(Busy::Unreachable(pool.numbers().collect()).into()),
        }
    }

    /// Waits up to `wait` for an operator to drain a server, and gives that server's number. Each drain
    /// is given once, to one caller.
    ///
    /// The server cannot be removed until its pages are back, so copy each page that
    /// [is draining](crate::Page::is_draining) to a fresh one. Streams and parcels move by themselves.
    ///
    /// # Errors
    ///
    /// [`Error::Closed`] or [`Error::Forked`].
    pub fn next_drain(&self, wait: Duration) -> Result<Option<usize>> {
        let (shared, began) = (self.shared()?, clock::now());
        while !shared.cache.is_closing() {
            let mut told = lock(&shared.drains_told);
            let draining = ServerSet::from_iter(shared.cache.sites().draining());
            let news = draining.iter().find(|&server| !told.contains(server));
            *told = draining.iter().filter(|&server| told.contains(server)).chain(news).collect();
            drop(told);
            let left = wait.saturating_sub(clock::now() - began);
            if news.is_some() || left.is_zero() {
                return Ok(news);
            }
            std::thread::sleep(left.min(LOOK));
        }
        Err(Error::Closed)
    }
}
