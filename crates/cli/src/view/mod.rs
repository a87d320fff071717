//! How a pool stands, from READs alone: what `status`, `top`, `doctor` and the metrics show.

mod poller;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use keelring::Pool;
use serde::Serialize;

use poller::{PERIOD, Poller};

use crate::common::at_once;

#[derive(Serialize)]
pub struct PoolView {
    pub pool: String,
    pub servers: Vec<ServerView>,
    /// Those with the most pages first. Processes that share a name count as one.
    pub clients: Vec<ClientView>,
}

#[derive(Clone, Serialize)]
pub struct ServerView {
    pub server: usize,
    pub address: String,
    pub reachable: bool,
    /// Why it cannot be used, and what to do.
    pub problem: Option<String>,
    /// Absent while it cannot be used: old figures would be a guess.
    #[serde(flatten)]
    pub usage: Option<Usage>,
}

#[derive(Clone, Default, Serialize)]
pub struct Usage {
    pub pages: u64,
    pub free: u64,
    /// By clients with a lease, their reserves and outboxes included.
    pub held: u64,
    /// Of dead clients: on their way back, or waiting for a repair.
    pub set_aside: u64,
    pub taken_per_s: f64,
    pub given_per_s: f64,
    pub seats: u64,
    /// Including those of dead clients, which rest for a while.
    pub seats_used: u64,
    /// Slots that a dead client's late write could still hit. They hold no pages.
    #[serde(rename = "slots_set_aside")]
    pub slots_quarantined: u64,
    pub ledger_segments: u64,
    pub ledger_segments_used: u64,
    #[serde(skip)]
    pub clients: Vec<ClientView>,
}

#[derive(Clone, Serialize)]
pub struct ClientView {
    pub name: String,
    pub pages: u64,
    /// The worst on any server.
    pub lease: Lease,
    /// For how long we have seen that lease not being renewed.
    pub silent_s: f64,
    pub taken_per_s: f64,
    pub given_per_s: f64,
    /// Where it has a seat.
    pub servers: Vec<usize>,
}

/// From good to bad.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Lease {
    Live,
    /// Its client is reconnecting.
    Resuming,
    /// It is not being renewed, and will expire unless that changes.
    Silent,
    /// It expired, and its pages are being given back.
    Expired,
    /// Its ledger cannot be read.
    #[serde(rename = "damaged")]
    Corrupt,
}

impl ServerView {
    pub fn state(&self) -> &'static str {
        match (&self.usage, self.reachable) {
            (Some(_), _) => "up",
            (None, true) => "refused",
            (None, false) => "unreachable",
        }
    }
}

impl ClientView {
    pub fn lease_text(&self) -> String {
        match self.lease {
            Lease::Live => "live".into(),
            Lease::Resuming => "resuming".into(),
            Lease::Silent => format!("silent {:.1} s", self.silent_s),
            Lease::Expired => "expired".into(),
            Lease::Corrupt => "damaged".into(),
        }
    }

    fn absorb(&mut self, other: &ClientView) {
        self.pages += other.pages;
        self.lease = self.lease.max(other.lease);
        self.silent_s = self.silent_s.max(other.silent_s);
        self.taken_per_s += other.taken_per_s;
        self.given_per_s += other.given_per_s;
        self.servers.extend(&other.servers);
        self.servers.dedup();
    }
}

impl PoolView {
    /// One view, which takes two looks.
    pub fn take(pool: &Pool) -> PoolView {
        let look = |server| Poller::new(pool, server).look_twice();
        PoolView::of(pool, at_once(0..pool.servers.len(), look))
    }

    /// The figures of the servers that can be used.
    pub fn usages(&self) -> impl Iterator<Item = (usize, &Usage)> {
        self.servers.iter().filter_map(|view| Some((view.server, view.usage.as_ref()?)))
    }

    fn of(pool: &Pool, servers: Vec<ServerView>) -> PoolView {
        let mut by_name = BTreeMap::<&str, ClientView>::new();
        for seat in servers.iter().flat_map(|view| &view.usage).flat_map(|usage| &usage.clients) {
            let client = by_name.entry(&seat.name).and_modify(|client| client.absorb(seat));
            client.or_insert_with(|| seat.clone());
        }
        let mut clients: Vec<_> = by_name.into_values().collect();
        clients.sort_by_key(|client| std::cmp::Reverse(client.pages));
        PoolView { pool: pool.name.clone(), servers, clients }
    }
}

/// A view that keeps itself fresh, with a thread for each server, until it is dropped.
pub struct LiveView {
    pool: Pool,
    servers: Arc<Mutex<Vec<ServerView>>>,
}

impl LiveView {
    pub fn start(pool: &Pool) -> LiveView {
        let first = |server| Poller::new(pool, server).look();
        let servers = Arc::new(Mutex::new(at_once(0..pool.servers.len(), first)));
        for server in 0..pool.servers.len() {
            let (pool, servers) = (pool.clone(), Arc::downgrade(&servers));
            std::thread::spawn(move || {
                let mut poller = Poller::new(&pool, server);
                while let (view, Some(servers)) = (poller.look(), servers.upgrade()) {
                    servers.lock().expect("no holder panics")[server] = view;
                    std::thread::sleep(PERIOD);
                }
            });
        }
        LiveView { pool: pool.clone(), servers }
    }

    pub fn now(&self) -> PoolView {
        PoolView::of(&self.pool, self.servers.lock().expect("no holder panics").clone())
    }
}
