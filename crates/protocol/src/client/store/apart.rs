//! Pages for a copy that must outlive the loss of another copy's server or rack.

use std::time::Duration;

use super::{Outcome, Store, StoreError, StoreHost};
use crate::client::cache::{Handle, Refusal};
use crate::{ServerId, ServerSet};

/// How long one server is tried, which is enough to open it and to take a seat there.
const TURN: Duration = Duration::from_secs(1);

impl<H: StoreHost> Store<H> {
    /// Grabs pages of one server, which is apart from each of the `others`. In a large pool, that
    /// may be a server that the client has never used.
    ///
    /// # Errors
    ///
    /// The same as for [`write`](Self::write). The pool is full if each such server that answers is.
    pub async fn grab_apart(&mut self, count: usize, others: ServerSet) -> Outcome<Vec<Handle>, H> {
        let before = (self.is_one_server, self.home, self.until, self.full_wait);
        (self.is_one_server, self.home) = (true, None);
        let outcome = match others.is_empty() {
            true => self.grab(count).await,
            false => self.search(count, others).await,
        };
        (self.is_one_server, self.home, self.until, self.full_wait) = before;
        outcome
    }

    /// Whether any server that is apart from the `others` is worth trying now.
    pub fn may_grab_apart(&self, others: ServerSet) -> bool {
        self.best_apart(others).is_some()
    }

    async fn search(&mut self, count: usize, others: ServerSet) -> Outcome<Vec<Handle>, H> {
        let (until, full_at) = (self.until, self.now() + std::mem::take(&mut self.full_wait));
        let (mut is_full, mut silent) = (false, ServerSet::default());
        while self.now() < until {
            let Some(server) = self.best_apart(others) else {
                let sites = self.host.cache().sites();
                self.give_notice(|server| others.ids().all(|other| sites.are_apart(server, other)))
                    .map_err(StoreError::Refused)?;
                if is_full && self.now() >= full_at {
                    break;
                }
                // Every server has had its turn, so each gets another.
                (self.avoided, self.until) = (ServerSet::default(), until);
                self.pause(Duration::MAX).await;
                continue;
            };
            (self.home, self.until) = (Some(server), until.min(self.now() + TURN));
            match self.grab_there(server, count).await {
                Err(StoreError::Refused(refusal)) => match refusal {
                    Refusal::Empty | Refusal::TooFew | Refusal::Corrupt(_) => is_full = true,
                    Refusal::Unreachable(_) | Refusal::Contention => silent |= server,
                    Refusal::OverLimit if self.now() < full_at => {}
                    _ => return Err(StoreError::Refused(refusal)),
                },
                outcome => return outcome,
            }
            self.avoided |= server;
        }
        silent |= self.host.cache().unreachable_lenders(self.now());
        let is_full = is_full || silent.is_empty();
        Err(StoreError::Refused(if is_full {
            Refusal::TooFew
        } else {
            Refusal::Unreachable(silent)
        }))
    }

    async fn grab_there(&mut self, server: ServerId, count: usize) -> Outcome<Vec<Handle>, H> {
        while !self.host.cache().is_valid(server, self.now()) {
            if self.now() >= self.until {
                return Err(StoreError::Refused(Refusal::Unreachable(server.into())));
            }
            self.host.cache().ask_for_seat(server);
            self.pause(Duration::MAX).await;
        }
        self.grab(count).await
    }

    /// Prefers the client's lenders, then its other seats, and then servers that it must open.
    fn best_apart(&self, others: ServerSet) -> Option<ServerId> {
        let (cache, now) = (self.host.cache(), self.now());
        let (sites, lenders) = (cache.sites(), ServerSet::from_iter(self.lenders()));
        let cost = |server: ServerId| match cache.is_valid(server, now) {
            _ if self.avoided.contains(server.get()) || self.shuns(server) => None,
            _ if !others.ids().all(|other| sites.are_apart(server, other)) => None,
            true if cache.is_suspect(server) => Some(2),
            true => Some(u8::from(!lenders.contains(server.get()))),
            false => cache.lease(server).is_none().then_some(3),
        };
        let costs = Vec::from_iter(sites.lending().filter_map(|at| Some((cost(at)?, at))));
        let least = costs.iter().map(|&(cost, _)| cost).min()?;
        let best = Vec::from_iter(costs.into_iter().filter(|&(cost, _)| cost == least));
        Some(best[self.host.random(best.len())].1)
    }
}
