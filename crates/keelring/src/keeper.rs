//! The thread that tends a client's streams, whatever their owners do. It exists only while there are streams.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use keelring_protocol::{Instant, ServerId};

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
    /// Replaces the copies that are lost, or are on a draining or `failed` server. Says whether that is done.
    fn tend(self: Arc<Self>, failed: ServerSet) -> bool;
}

/// A client's streams.
#[derive(Default)]
pub(crate) struct Keeper(Mutex<State>);

#[derive(Default)]
struct State {
    streams: Vec<Weak<dyn Tended>>,
    is_running: bool,
}

impl Keeper {
    /// Tends a stream from now on.
    pub fn adopt(self: &Arc<Self>, shared: &Arc<Shared>, stream: Weak<dyn Tended>) -> Result<()> {
        let mut state = lock(&self.0);
        if !state.is_running {
            let (shared, seen) = (Arc::downgrade(shared), news(shared));
            let keeper = self.clone();
            let builder = std::thread::Builder::new().name("keelring-keeper".into());
            builder
                .spawn(move || run(&keeper, &shared, Some(seen)))
                .map_err(Error::io("start the thread of streams"))?;
            state.is_running = true;
        }
        state.streams.push(stream);
        Ok(())
    }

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

fn run(keeper: &Keeper, shared: &Weak<Shared>, mut tended: Option<News>) {
    let (mut silent_since, mut before) = (BTreeMap::<ServerId, Instant>::new(), tended);
    loop {
        std::thread::sleep(PERIOD);
        let is_needed = |it: &Arc<Shared>| !it.cache.is_closing() && keeper.has_streams();
        let Some(shared) = shared.upgrade().filter(is_needed) else { return };
        let (cache, now) = (&shared.cache, clock::now());
        let used = || cache.server_numbers().filter(|&server| cache.levels(server).held > 0);
        let silent = used().filter(|&server| !cache.is_valid(server, now));
        silent_since = silent.map(|at| (at, *silent_since.get(&at).unwrap_or(&now))).collect();
        let failed = silent_since.iter().filter(|&(_, &since)| now >= since + SILENCE_MAX);
        let failed = ServerSet::from_iter(failed.map(|(&server, _)| server));

        let news = Some(news(&shared));
        if news != tended || !failed.is_empty() || used().any(|at| cache.sites().is_draining(at)) {
            let streams = lock(&keeper.0).streams.clone();
            let outcomes = streams.iter().filter_map(Weak::upgrade).map(|it| it.tend(failed));
            let unfinished = outcomes.filter(|is_done| !is_done);
            // A loss is counted just before its lease ends, so fresh news needs a second round.
            tended = if unfinished.count() == 0 && news == before { news } else { None };
        }
        before = news;
    }
}
