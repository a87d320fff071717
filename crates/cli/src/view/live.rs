//! A view that keeps itself fresh, as servers come and go and as the key changes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keelring::Pool;
use keelring::admin::{self, Configuration};

use super::poller::{PERIOD, Poller};
use super::{PoolView, ServerView};
use crate::parallel::{Gate, at_once};

/// How often the list of servers is read.
const LIST_PERIOD: Duration = Duration::from_secs(2);

/// A look takes about ten files. A pool of more servers than this keeps none open between two looks, and has only
/// so many looks under way, since a warden's metrics must leave the files to its clients.
const LOOKS_MAX: usize = 12;

static ANSWERING: Gate = Gate::new(LOOKS_MAX);

/// The servers that were silent last time wait only for each other.
static SILENT: Gate = Gate::new(LOOKS_MAX / 2);

/// Each server's latest view, by number. A server's thread ends when its entry is dropped.
type Views = Mutex<BTreeMap<usize, Arc<Mutex<ServerView>>>>;

/// A view that keeps itself up to date. It has a thread for each server, so that a silent server
/// delays no other.
pub struct LiveView {
    pool: Pool,
    views: Arc<Views>,
    /// What the servers last said of their settings.
    configuration: Arc<Mutex<Option<Configuration>>>,
}

impl LiveView {
    pub fn start(pool: &Pool) -> LiveView {
        let (views, configuration) = Default::default();
        let live = LiveView { pool: pool.clone(), views, configuration };
        let (views, latest) = (Arc::downgrade(&live.views), live.configuration.clone());
        let mut pool = follow(pool.clone(), &live.views, &latest);
        let (keyed, alive) = (live.pool.clone(), views.clone());
        // The file may hang. One that cannot be read leaves the keys as they are, which may well do.
        std::thread::spawn(move || {
            while alive.strong_count() > 0 {
                _ = keyed.reload_keys();
                std::thread::sleep(LIST_PERIOD);
            }
        });
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(LIST_PERIOD);
                let Some(views) = views.upgrade() else { return };
                pool = follow(pool, &views, &latest);
            }
        });
        live
    }

    pub fn now(&self) -> PoolView {
        let views = self.views.lock().expect("no holder panics");
        let views = views.values().map(|view| view.lock().expect("no holder panics").clone());
        let configuration = self.configuration.lock().expect("no holder panics");
        let views = match &*configuration {
            Some(now) => views.map(|view| view.within(now)).collect(),
            None => views.collect(),
        };
        PoolView::of(&self.pool, configuration.as_ref().map(|now| &now.settings), views)
    }
}

/// Makes the views match the pool's servers, and returns the pool as it now is.
fn follow(known: Pool, views: &Views, latest: &Mutex<Option<Configuration>>) -> Pool {
    let now = admin::configuration(&known).ok().filter(|now| now.pool.check().is_ok());
    let pool = now.as_ref().map_or(known, |now| now.pool.clone());
    let is_wide = pool.numbers().count() > LOOKS_MAX;
    let look = move |poller: &mut Poller, has_answered| {
        if !is_wide {
            return poller.look();
        }
        if has_answered { &ANSWERING } else { &SILENT }.pass(|| {
            let view = poller.look();
            poller.hang_up();
            view
        })
    };
    *latest.lock().expect("no holder panics") = now;
    let mut current = views.lock().expect("no holder panics");
    current.retain(|&server, view| {
        pool.address(server) == Some(&view.lock().expect("no holder panics").address)
    });
    let new: Vec<_> = pool.numbers().filter(|server| !current.contains_key(server)).collect();
    drop(current);
    for first in at_once(new, |server| look(&mut Poller::new(&pool, server), true)) {
        let mut has_answered = first.reachable;
        let (server, view) = (first.server, Arc::new(Mutex::new(first)));
        let (pool, latest) = (pool.clone(), Arc::downgrade(&view));
        views.lock().expect("no holder panics").insert(server, view);
        std::thread::spawn(move || {
            let mut poller = Poller::new(&pool, server);
            while let (view, Some(latest)) = (look(&mut poller, has_answered), latest.upgrade()) {
                has_answered = view.reachable;
                *latest.lock().expect("no holder panics") = view;
                drop(latest);
                std::thread::sleep(PERIOD);
            }
        });
    }
    pool
}
