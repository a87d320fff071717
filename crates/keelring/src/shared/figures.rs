//! A client's counts, and how they add up to its [`Stats`].

use super::{Shared, Shelf};
use crate::stats::Counter;
use crate::{ServerStats, Stats, clock};

#[derive(Default)]
pub(crate) struct Figures {
    /// Pages that left the reserve for a grab that then failed.
    pub put_back: Counter,
    /// Those of them that went back to the reserve, and not to the ring.
    pub restocked: Counter,
    /// Pages asked for by grabs that were refused without waiting.
    pub turned_away: Counter,
    pub delivered: Counter,
    pub reused: Counter,
    pub cold_grabs: Counter,
    pub refused_empty: Counter,
    pub refused_contention: Counter,
    pub refused_unreachable: Counter,
    pub refused_too_few: Counter,
    pub leases_lost: Counter,
}

impl Shared {
    /// The pages that workers have ever been given.
    pub fn grabbed(&self) -> u64 {
        let handed_out: u64 = self.shelves.iter().map(Shelf::handed_out).sum();
        handed_out.saturating_sub(self.figures.put_back.get())
    }

    pub fn stats(&self) -> Stats {
        let figures = &self.figures;
        let [reads, writes] = self.io.stats();
        let mut stats = Stats {
            reads,
            writes,
            grabbed: self.grabbed(),
            returned: (figures.delivered.get() + figures.restocked.get())
                .saturating_sub(figures.put_back.get()),
            reused: figures.reused.get(),
            cold_grabs: figures.cold_grabs.get(),
            refused_empty: figures.refused_empty.get(),
            refused_contention: figures.refused_contention.get(),
            refused_unreachable: figures.refused_unreachable.get(),
            refused_too_few: figures.refused_too_few.get(),
            leases_lost: figures.leases_lost.get(),
            ..Stats::default()
        };
        for (shelf, address) in self.shelves.iter().zip(&self.pool.servers) {
            let handed_out = shelf.handed_out();
            stats.outbox += shelf.outbox.get();
            let server = ServerStats {
                address: address.clone(),
                reachable: shelf.in_validity_window(clock::now()),
                problem: None,
                reserved: shelf.reserve.len() as u64,
                held: handed_out.saturating_sub(shelf.not_held.get()),
            };
            shelf.counters.add_to(&mut stats, server);
        }
        stats
    }
}
