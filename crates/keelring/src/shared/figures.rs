//! A client's counts, and how they add up to its [`Stats`].

use super::Shared;
use crate::stats::Figure;
use crate::{ServerStats, Stats, clock};

#[derive(Default)]
pub(crate) struct Figures {
    /// Pages that left the reserve for a grab that then failed.
    pub put_back: Figure,
    /// Pages asked for by grabs that were refused without waiting.
    pub turned_away: Figure,
    pub delivered: Figure,
    pub reused: Figure,
    pub cold_grabs: Figure,
    pub refused_empty: Figure,
    pub refused_contention: Figure,
    pub refused_unreachable: Figure,
    pub refused_too_few: Figure,
    pub leases_lost: Figure,
}

impl Shared {
    pub fn stats(&self) -> Stats {
        let figures = &self.figures;
        let mut stats = Stats {
            returned: figures.delivered.get().saturating_sub(figures.put_back.get()),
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
            stats.grabbed += handed_out;
            stats.outbox += shelf.outbox.get();
            let server = ServerStats {
                address: address.clone(),
                reachable: shelf.in_reach(clock::now()),
                problem: None,
                reserved: shelf.reserve.len() as u64,
                held: handed_out.saturating_sub(shelf.not_held.get()),
            };
            shelf.activity.add_to(&mut stats, server);
        }
        stats.grabbed = stats.grabbed.saturating_sub(figures.put_back.get());
        stats
    }
}
