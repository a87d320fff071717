//! The threads that tend a client's streams, whatever their owners do. Each exists only while it has streams.
//!
//! Streams with two copies have a thread to themselves, so that no other stream's move can put a repair off.

mod pass;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use keelring_protocol::{Instant, ServerId};

pub(crate) use pass::{Goal, Pass, Wish};

use crate::os::clock;
use crate::os::lock::lock;
use crate::shared::Shared;
use crate::{Error, Result, ServerSet};

/// How often the keeper looks at the servers. It looks at no stream while they are well.
const PERIOD: Duration = Duration::from_millis(500);

/// The copies on a server are replaced after this much silence, which outlasts a node's restart.
const SILENCE_MAX: Duration = Duration::from_secs(10);

/// A stream, as its keeper sees it.
pub(crate) trait Tended: Send + Sync {
    /// Replaces the copies that the pass is for. Says whether that is done.
    fn tend(self: Arc<Self>, pass: &mut Pass) -> bool;
}

/// A client's streams.
#[derive(Default)]
pub(crate) struct Keeper {
    single: Arc<Lane>,
    paired: Arc<Lane>,
}

/// The streams of one thread.
#[derive(Default)]
struct Lane(Mutex<State>);

#[derive(Default)]
struct State {
    streams: Vec<Weak<dyn Tended>>,
    is_running: bool,
}

impl Keeper {
    /// Tends a stream from now on.
    pub fn adopt(
        &self,
        shared: &Arc<Shared>,
        stream: Weak<dyn Tended>,
        copies: usize,
    ) -> Result<()> {
        let (lane, goals): (_, &[_]) = match copies {
            1 => (&self.single, &[Goal::Move]),
            _ => (&self.paired, &[Goal::Repair, Goal::Move]),
        };
        let mut state = lock(&lane.0);
        if !state.is_running {
            let (shared, seen) = (Arc::downgrade(shared), news(shared));
            let lane = lane.clone();
            let builder = keelring_verbs::threads::builder().name("keelring-keeper".into());
            builder
                .spawn(move || run(&lane, goals, &shared, Some(seen)))
                .map_err(Error::io("start the thread of streams"))?;
            state.is_running = true;
        }
        state.streams.push(stream);
        Ok(())
    }
}

impl Lane {
    /// Forgets the streams that are gone, and says whether any are left. If not, the thread must end.
    fn has_streams(&self) -> bool {
        let mut state = lock(&self.0);
        state.streams.retain(|stream| stream.strong_count() > 0);
        state.is_running = !state.streams.is_empty();
        state.is_running
    }
}

/// How many changes of the map there have been, and how many lost leases.
type News = (u32, u64);

fn news(shared: &Shared) -> News {
    (shared.cache.sites().changes(), shared.cache.counters().leases_lost.get())
}

fn run(lane: &Lane, goals: &[Goal], shared: &Weak<Shared>, mut tended: Option<News>) {
    let (mut silent_since, mut before) = (BTreeMap::<ServerId, Instant>::new(), tended);
    let mut has_yielded = false;
    loop {
        if !std::mem::take(&mut has_yielded) {
            std::thread::sleep(PERIOD);
        }
        let is_needed = |it: &Arc<Shared>| !it.cache.is_closing() && lane.has_streams();
        let Some(shared) = shared.upgrade().filter(is_needed) else { return };
        let (cache, now) = (&shared.cache, clock::now());
        let used = || cache.server_numbers().filter(|&server| cache.levels(server).held > 0);
        let silent = used().filter(|&server| !cache.is_valid(server, now));
        // A move may also be waiting for room on a server that has none of our pages.
        let silent = silent.chain(cache.silent_lenders(now).ids());
        silent_since = silent.map(|at| (at, *silent_since.get(&at).unwrap_or(&now))).collect();
        let failed = silent_since.iter().filter(|&(_, &since)| now >= since + SILENCE_MAX);
        let failed = ServerSet::from_iter(failed.map(|(&server, _)| server));

        let news = Some(news(&shared));
        let must_leave = |at: ServerId| failed.contains(at.get()) || cache.sites().is_draining(at);
        if news != tended || used().any(must_leave) {
            let (streams, mut is_done) = (lock(&lane.0).streams.clone(), true);
            for &goal in goals {
                let mut pass = Pass::new(goal, failed);
                for stream in streams.iter().filter_map(Weak::upgrade) {
                    is_done &= stream.tend(&mut pass);
                }
                has_yielded = pass.must_yield();
            }
            // A loss is counted just before its lease ends, so fresh news needs a second round.
            tended = if is_done && news == before { news } else { None };
        }
        before = news;
    }
}
