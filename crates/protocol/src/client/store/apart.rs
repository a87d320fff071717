//! Pages for a copy that must outlive the loss of another copy's server or rack.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::{Outcome, Store, StoreError, StoreHost, full_unless};
use crate::client::cache::{Ailment, Handle, REST, Refusal};
use crate::{ServerId, ServerSet, planted};

/// How long one server is tried, which is enough to open it and to take a seat there.
const TURN: Duration = Duration::from_secs(1);

/// What the servers have said, in one turn each.
#[derive(Default)]
struct Turns {
    full: ServerSet,
    /// An answer that leaves open whether its server has room.
    doubt: Option<Refusal>,
}

impl<H: StoreHost> Store<H> {
    /// Grabs pages of one server, which is apart from each of the `others`. In a large pool, that
    /// may be a server that the client has never used.
    ///
    /// # Errors
    ///
    /// The same as for [`write`](Self::write). The pool is full if each such server has said so.
    pub async fn grab_apart(&mut self, count: usize, others: ServerSet) -> Outcome<Vec<Handle>, H> {
        if !others.is_empty() {
            return self.grab_afar(count, others).await;
        }
        let before = (std::mem::replace(&mut self.is_one_server, true), self.home.take());
        let outcome = self.grab(count).await;
        (self.is_one_server, self.home) = before;
        outcome
    }

    /// The same, and it looks beyond the client's lenders even if there are no `others`.
    pub(super) async fn grab_afar(
        &mut self,
        count: usize,
        others: ServerSet,
    ) -> Outcome<Vec<Handle>, H> {
        let before = (self.is_one_server, self.home, self.until, self.full_wait);
        (self.is_one_server, self.home) = (true, None);
        let outcome = self.search(count, others).await;
        (self.is_one_server, self.home, self.until, self.full_wait) = before;
        outcome
    }

    /// Whether any server that is apart from the `others` is worth trying now.
    pub fn may_grab_apart(&self, others: ServerSet) -> bool {
        self.best_apart(others).is_some()
    }

    async fn search(&mut self, count: usize, others: ServerSet) -> Outcome<Vec<Handle>, H> {
        let (until, full_at) = (self.until, self.now() + std::mem::take(&mut self.full_wait));
        let (mut turns, mut verdict) = (Turns::default(), None);
        loop {
            let Some(server) = self.best_apart(others) else {
                let sites = self.host.cache().sites();
                let is_apart = |server| others.ids().all(|other| sites.are_apart(server, other));
                self.give_notice(is_apart).map_err(StoreError::Refused)?;
                let apart = ServerSet::from_iter(sites.lending().filter(|&at| is_apart(at)));
                turns.full |= self.given_up();
                let rest = apart.without(turns.full);
                let doubt = self.doubt(std::mem::take(&mut turns), apart);
                verdict = Some(doubt.unwrap_or_else(|| full_unless(rest, Refusal::TooFew)));
                let has_waited = !apart.is_empty() && self.now() >= full_at;
                if doubt.is_none() && has_waited || self.now() >= until {
                    break;
                }
                // Every server has had its turn, so each gets another.
                (self.avoided, self.until) = (ServerSet::default(), until);
                self.pause(Duration::MAX).await;
                continue;
            };
            if self.now() >= until {
                break;
            }
            (self.home, self.until) = (Some(server), until.min(self.now() + TURN));
            match self.grab_there(server, count).await {
                Err(StoreError::Refused(refusal)) => match refusal {
                    Refusal::Empty | Refusal::TooFew | Refusal::Corrupt(_) => turns.full |= server,
                    Refusal::Unreachable(_) if self.now() < until => {}
                    Refusal::Unreachable(_) | Refusal::Contention => turns.doubt = Some(refusal),
                    Refusal::OverLimit if self.now() < full_at => turns.doubt = Some(refusal),
                    _ => return Err(StoreError::Refused(refusal)),
                },
                outcome => return outcome,
            }
            self.avoided |= server;
        }
        let unasked =
            if planted!("unasked-server-is-full") { Refusal::TooFew } else { Refusal::Contention };
        Err(StoreError::Refused(verdict.or(turns.doubt).unwrap_or(unasked)))
    }

    /// The servers without memory that get no further turn.
    fn given_up(&self) -> ServerSet {
        self.afar_until.map_or_else(ServerSet::default, |_| self.cramped)
    }

    /// Why another turn may yet get pages from the servers that are `apart`, now that each has had one.
    fn doubt(&self, Turns { full, doubt }: Turns, apart: ServerSet) -> Option<Refusal> {
        let (cache, now, rest) = (self.host.cache(), self.now(), apart.without(full));
        let is_pausing = !rest.and(cache.may_have_room(now)).is_empty();
        // A server that has begun to drain says that it is empty, which shows nothing of the pool.
        let full = full.and(apart);
        match doubt {
            Some(refusal) => Some(refusal),
            None if rest.ids().any(|at| cache.is_valid(at, now)) => Some(Refusal::Contention),
            None if is_pausing || full.is_empty() && !rest.is_empty() => {
                Some(Refusal::Unreachable(rest))
            }
            None => None,
        }
    }

    async fn grab_there(&mut self, server: ServerId, count: usize) -> Outcome<Vec<Handle>, H> {
        let has_a_turn = self.time_left() > TURN / 2;
        while !self.host.cache().is_valid(server, self.now()) {
            if self.now() >= self.until {
                if has_a_turn && !self.host.is_interrupted() {
                    let verdict = (Ailment::Unanswered, self.now() + REST);
                    self.host.cache().health(server).set(Some(verdict));
                }
                return Err(StoreError::Refused(Refusal::Unreachable(server.into())));
            }
            self.host.cache().ask_for_seat(server);
            self.pause(Duration::MAX).await;
        }
        self.grab_nearby(count).await
    }

    /// Prefers the client's lenders, then its other seats, and then servers that it must open.
    /// A sick server comes after all of those, unless its free pages would otherwise find no partners.
    fn best_apart(&self, others: ServerSet) -> Option<ServerId> {
        let (cache, now) = (self.host.cache(), self.now());
        let (sites, lenders) = (cache.sites(), ServerSet::from_iter(self.lenders()));
        let given_up = self.given_up();
        let cost = |server: ServerId| match cache.is_valid(server, now) {
            _ if self.avoided.contains(server.get()) || self.shuns(server) => None,
            _ if given_up.contains(server.get()) => None,
            _ if !others.ids().all(|other| sites.are_apart(server, other)) => None,
            true if cache.is_suspect(server) => Some(2),
            true => Some(u8::from(!lenders.contains(server.get()))),
            false => cache.lease(server).is_none().then_some(3),
        };
        let is_sick = |at| cache.is_sick(at, now) && !planted!("copy-goes-to-a-sick-server");
        // A repair is in a hurry, and does not plan for later pairs.
        let is_new_pair = !others.is_empty() && !self.is_repair;
        let is_needed = |at| is_new_pair && cache.health(at).is_needed_for_pairs.load(Relaxed);
        let rank = |at| match is_sick(at) {
            true if is_needed(at) && cache.is_valid(at, now) => 0,
            false => 1,
            true => 2,
        };
        let cost = |server| cost(server).map(|cost| (rank(server), cost));
        let costs = Vec::from_iter(sites.lending().filter_map(|at| Some((cost(at)?, at))));
        let least = costs.iter().map(|&(cost, _)| cost).min()?;
        let best = Vec::from_iter(costs.into_iter().filter(|&(cost, _)| cost == least));
        Some(best[self.host.random(best.len())].1)
    }
}
