//! The policy's rules, one situation at a time, for one of Tidewell's 640 clients.
//!
//! `scripts/rules.toml` lists the rules, and `scripts/mutants --rules` shows that some test here
//! fails without each.

mod gives;
mod reuse;
mod seldom;
mod stays;
mod supply;
mod takes;
mod trims;
mod turnover;
mod waits;
mod window;

use std::time::Duration;

use super::{Demand, Outlook, Planner, Refusals};
use crate::Instant;
use crate::base::timing::RENEWAL;
use crate::client::policy::window::Window;
use crate::client::policy::{Policy, RingView, Source, Stock, Work};
use crate::layout::Geometry;

const CLIENTS: usize = 640;
const BATCH: usize = 1_024;

/// The batches in each of the four rings: a fifth of the pool, a sixtieth, and none to spare.
const STOCKED: usize = 13_000;
const SCARCE: usize = 1_000;
const DRY: usize = 48;

/// A client's pages a second at the peak.
const PEAK: u64 = 39_000;

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A planner, and what the cache would tell it.
struct Client {
    planner: Planner,
    now: Instant,
    demand: Demand,
    /// The pages of each server that the last review reused.
    reused: [usize; 4],
}

impl Client {
    /// An idle client with empty reserves and no work, just after its tick.
    fn new(depth: usize) -> Client {
        Client::with(Policy::default(), depth, 0)
    }

    /// The same with a policy, and workers that have long asked for so many pages a second.
    fn with(policy: Policy, depth: usize, pages_per_s: u64) -> Client {
        let (mut planner, now) = (Planner::new(policy, 0, 0), Instant(0) + 20 * RENEWAL);
        let ring = RingView { clients: CLIENTS, ..RingView::new(Geometry::new(1 << 26), depth) };
        for server in 0..4 {
            planner.observe(server, Instant(0), ring);
            let stock = &mut planner.source(server).unwrap().stock;
            (stock.is_answering, stock.answers_until) = (true, Instant::NEVER);
            stock.next_due_at = Instant::NEVER;
        }
        planner.demand.observe(Instant(0), 0);
        let asked = (pages_per_s as f64 * (now - Instant(0)).as_secs_f64()) as u64;
        let demand = Demand { asked, allowance: 1 << 40, ..Demand::default() };
        let mut client = Client { planner, now, demand, reused: [0; 4] };
        client.review();
        client.drop_work();
        client
    }

    /// A client that asks for little, and has done so just now.
    fn awake(depth: usize) -> Client {
        let mut client = Client::new(depth);
        client.planner.asked.1 = client.now;
        client
    }

    /// A client whose reserves hold exactly its window.
    fn full() -> Client {
        let mut client = Client::new(STOCKED);
        client.reserve(client.window().size);
        client
    }

    /// A client with a waiting grab of one page.
    fn hungry(depth: usize) -> Client {
        let mut client = Client::new(depth);
        client.demand.waiting = 1;
        client
    }

    fn drop_work(&mut self) {
        self.planner.sources_mut().for_each(|source| source.work = Work::default());
    }

    fn review_afresh(&mut self) -> Outlook {
        self.drop_work();
        self.review()
    }

    fn review(&mut self) -> Outlook {
        let (now, reused) = (self.now, &mut self.reused);
        *reused = [0; 4];
        let outlook = self.planner.review(now, self.demand, |server, pages| {
            reused[server] += pages;
            now
        });
        (self.demand.refused, self.demand.largest) = (0, 0);
        outlook
    }

    fn after(&mut self, span: Duration) -> &mut Client {
        self.now = self.now + span;
        self
    }

    fn source(&mut self, server: usize) -> &mut Source {
        self.planner.source(server).unwrap()
    }

    fn stock(&mut self, server: usize) -> &mut Stock {
        &mut self.source(server).stock
    }

    /// Shows the planner a change in a server's ring.
    fn see(&mut self, server: usize, change: impl FnOnce(&mut RingView)) {
        let mut ring = self.source(server).ring;
        change(&mut ring);
        self.planner.observe(server, self.now, ring);
    }

    /// Shows the planner a ring's depth, its other waiters, and how many of those come first.
    fn see_list(&mut self, server: usize, depth: usize, others: usize, ahead: Option<usize>) {
        self.see(server, |ring| {
            (ring.depth, ring.waiting.others, ring.waiting.ahead) = (depth, others, ahead);
        });
    }

    /// Makes the reserves hold so many pages, in equal parts.
    fn reserve(&mut self, pages: usize) {
        for (server, Source { stock, .. }) in self.planner.sources_mut().enumerate() {
            stock.pushed = stock.popped + ((pages + server) / 4) as u64;
        }
    }

    /// Puts pages into a server's outbox, as returned just now.
    fn returns(&mut self, server: usize, pages: usize) {
        (self.stock(server).outbox, self.stock(server).outbox_since) = (pages, self.now);
    }

    /// Lets a take from a server fail. Gives the end of the back-off.
    fn fail(&mut self, server: usize) -> Instant {
        self.planner.took(server, self.now, 1, 0);
        self.source(server).backoff.until()
    }

    fn window(&self) -> Window {
        self.planner.window(self.now, self.demand.allowance)
    }

    /// One field of each server's work.
    fn work<T>(&mut self, field: fn(Work) -> T) -> [T; 4] {
        std::array::from_fn(|server| field(self.source(server).work))
    }

    fn quotas(&mut self) -> [usize; 4] {
        self.work(|work| work.quota)
    }

    fn takes(&mut self) -> usize {
        self.quotas().iter().sum()
    }

    fn trims(&mut self) -> [usize; 4] {
        self.work(|work| work.trim)
    }
}
