//! A searcher's way to all servers, for one round of its search.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use futures_util::future::join_all;

use super::Failure;
use super::freeing::{Dial, free_from_borrowed_seats};
use super::remote::{Denial, Premise, Remote, Span};
use super::request::Placed;
use super::sessions::read_spans;
use super::trees::Freer;
use crate::layout::{Forwardings, Layout, ServerState};
use crate::map::{self, Map};
use crate::ring::SlotRef;
use crate::{Connection, Fault, SERVERS_MAX, Unusable};

/// A session with another server, until this is dropped.
struct Visit {
    conn: Connection,
}

impl Drop for Visit {
    fn drop(&mut self) {
        self.conn.session.end();
    }
}

pub(super) struct Visits<'a> {
    pub own: &'a Connection,
    dial: Dial<'a>,
    /// The map of the searcher's own server.
    pub map: &'a Map,
    /// Each server is tried once.
    others: RefCell<BTreeMap<usize, Option<Rc<Visit>>>>,
}

impl<'a> Visits<'a> {
    pub fn new(own: &'a Connection, dial: Dial<'a>, map: &'a Map) -> Self {
        Visits { own, dial, map, others: RefCell::default() }
    }

    /// The map that a server has now.
    pub async fn map_of(&self, server: usize) -> Result<Map, Failure> {
        let load = async |conn: &Connection| {
            conn.read_counters().await?;
            map::load_beside(conn, self.map).await
        };
        let stored = self.on_server(server, load).await?;
        if stored.is_corrupt { Err(Failure::MOVING) } else { Ok(stored.map) }
    }
}

impl Freer for Visits<'_> {
    type Remote = Self;

    const SKIPS_DAMAGE: bool = true;

    fn remote(&self) -> &Self {
        self
    }

    fn pool(&self) -> Vec<usize> {
        (0..SERVERS_MAX).filter(|&at| self.map.lists(at) || (self.dial)(at).is_some()).collect()
    }

    async fn on_server<T>(
        &self,
        server: usize,
        work: impl AsyncFn(&Connection) -> Result<T, Fault>,
    ) -> Result<T, Failure> {
        let silence = || Failure::unreachable(server % SERVERS_MAX);
        if server == self.own.server {
            return work(self.own).await.map_err(|_| silence());
        }
        if !self.others.borrow().contains_key(&server) {
            let is_ours = |it: &Visit| self.map.admit(&it.conn) != Err(Unusable::OtherHistory);
            let opening = async { Some(Visit { conn: (self.dial)(server)?.open().await.ok()? }) };
            let visit = opening.await.filter(is_ours).map(Rc::new);
            self.others.borrow_mut().insert(server, visit);
        }
        let visit = self.others.borrow()[&server].clone().ok_or_else(silence)?;
        work(&visit.conn).await.map_err(|_| silence())
    }

    async fn expect_unmoved(&self, server: usize, premise: &Premise) -> Result<(), Failure> {
        let map = self.map_of(server).await?;
        premise.expect_in(
            if map.revision() > self.map.revision() { &map } else { self.map }.forwardings(),
        )
    }

    async fn free_parts(&self, mut parts: Vec<Placed>) -> Result<(), Failure> {
        // A silent server keeps no other from freeing its parts.
        parts.sort_unstable_by_key(|(_, link)| *link);
        let frees =
            parts.chunk_by(|(_, one), (_, other)| one.server == other.server).map(async |parts| {
                let free = async |conn: &Connection| {
                    let ours =
                        parts.iter().filter(|(format_id, _)| *format_id == conn.layout.format_id);
                    let mut left =
                        ours.map(|(_, at)| SlotRef { slot: at.slot, word: at.sealed() }).collect();
                    free_from_borrowed_seats(conn, &mut left).await.map(|()| left.is_empty())
                };
                let is_done = self.on_server(parts[0].1.server.into(), free).await?;
                is_done.then_some(()).ok_or(Failure::TimedOut)
            });
        join_all(frees).await.into_iter().collect()
    }
}

impl Remote for Visits<'_> {
    type Error = Failure;

    fn forwardings(&self) -> Arc<Forwardings> {
        self.map.forwardings().clone().into()
    }

    async fn is_absent(&self, server: usize) -> Result<bool, Failure> {
        let is_removed = self.map.server_state(server) == ServerState::Removed;
        Ok(server != self.own.server && is_removed && self.map.reserved_for(server).is_none())
    }

    async fn expect_current(&self, denial: &Denial) -> Result<(), Failure> {
        let witness = denial.format_id.map_or(self.own.server, |_| denial.server);
        self.expect_unmoved(witness, &denial.premise).await
    }

    async fn layout(&self, server: usize) -> Result<Layout, Failure> {
        self.on_server(server, async |conn| Ok(conn.layout)).await
    }

    async fn read(&self, spans: &[Span], into: &mut [u8]) -> Result<(), Failure> {
        read_spans(spans, into, async |server, work| {
            self.on_server(server, async |conn| conn.post(work.clone()).await).await
        })
        .await
    }
}
