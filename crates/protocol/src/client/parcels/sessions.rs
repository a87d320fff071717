//! The drivers' sessions, which the calls on groups and parcels share, and the pool's settings.

use std::cell::Ref;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{join_all, select};
use futures_util::stream::FuturesUnordered;
use keelring_verbs::{Replies, Silence, WorkList};

use super::Failure;
use super::remote::{Denial, Premise, Remote, Source, Span};
use crate::base::timing::{PAUSE, RECONNECT};
use crate::client::cache::{Refiller, Refusal};
use crate::client::servers::{KnownPool, Need};
use crate::client::transfer::Delay;
use crate::connection::steps;
use crate::layout::{Forwardings, Layout, ServerState, short_format};
use crate::map::{self, Map};
use crate::{Connection, Fault, Instant, Runtime};

/// For how long a call waits for a server that cannot be used. That outlasts a reconnect.
pub(super) const SILENCE_MAX: Duration = PAUSE;

/// The most READs of parts in one work list.
pub(super) const READS_MAX: usize = 512;

/// One client's way to all servers.
pub(super) struct Sessions {
    pub refiller: Rc<Refiller>,
    pub runtime: Rc<dyn Runtime>,
    pub known: Rc<KnownPool>,
}

impl Sessions {
    pub fn settings(&self) -> Ref<'_, Map> {
        self.known.map.borrow()
    }

    /// The session of a server's driver, while it has one. A restarted node may have been removed or
    /// replaced, so only a client that has a seat there believes it before it has caught up.
    pub fn conn(&self, server: usize) -> Option<Rc<Connection>> {
        let is_member =
            |conn: &Rc<Connection>| conn.has_caught_up() || conn.own.seat.get().is_some();
        self.known.session(server).filter(is_member)
    }

    /// The numbers of the pool's servers.
    pub fn pool(&self) -> impl Iterator<Item = usize> {
        let len = self.known.addresses.borrow().len();
        (0..len).filter(|&server| self.known.has(server))
    }

    /// Fails if the pool file's machine of this number may have parcels of which the pool knows nothing.
    fn expect_undisputed(&self, server: usize) -> Result<(), Failure> {
        match self.known.servers.get(server).is_some_and(|member| member.is_disputed.get()) {
            true => Err(self.refusal(server)),
            false => Ok(()),
        }
    }

    /// The same for all numbers.
    pub fn expect_no_dispute(&self) -> Result<(), Failure> {
        (0..crate::SERVERS_MAX).try_for_each(|server| self.expect_undisputed(server))
    }

    /// Runs round trips that are harmless to repeat, in as many sessions as that takes. It waits for
    /// a session for as long as `patience`.
    pub async fn on_server<T>(
        &self,
        server: usize,
        patience: Duration,
        work: impl AsyncFn(&Rc<Connection>) -> Result<T, Fault>,
    ) -> Result<T, Failure> {
        let (mut waited, _session) = (self.silence(), self.known.want(server, Need::Session));
        loop {
            if let Some(conn) = self.conn(server)
                && let Ok(outcome) = work(&conn).await
            {
                return Ok(outcome);
            }
            self.pause(server, &mut waited, patience).await?;
        }
    }

    /// Begins to count the time for which a server is silent.
    pub fn silence(&self) -> Silence<Instant> {
        Silence::new(self.runtime.now(), RECONNECT)
    }

    /// Whether a draining server has no part left. A client has no seat there, and so cannot read.
    async fn is_drained(&self, server: usize) -> bool {
        let look = async |conn: &Rc<Connection>| {
            if !conn.has_caught_up() || self.known.may_have_parts(conn) {
                return Ok(false);
            }
            // The watcher's finding may be older than the seal.
            let is_empty = conn.read_table(steps::PARCEL_READ).await?.is_empty();
            // A server that has been removed is empty too, and another may have its number by now.
            conn.read_counters().await?;
            Ok(is_empty && conn.settings_word().state() == ServerState::Draining)
        };
        let is_draining = self.settings().server_state(server) == ServerState::Draining;
        // A driver that has just left its seat pauses before its next session.
        is_draining && self.on_server(server, 8 * RECONNECT, look).await.unwrap_or(false)
    }

    /// Asks another server about the format of `conn`, and says whether that server is a witness. Gives
    /// `None` if it is silent, and fails if it knows that the format is no longer the pool's.
    async fn ask_about(&self, conn: &Connection, other: usize) -> Result<Option<bool>, Failure> {
        let mut known = self.settings().clone();
        let read = async |peer: &Rc<Connection>| map::load_testimony(peer, &known).await;
        let Ok((copy, is_witness)) = self.on_server(other, SILENCE_MAX, read).await else {
            return Ok(None);
        };
        known.advance(&copy.map);
        match known.admit(conn).is_ok() && known.server_state(conn.server) != ServerState::Removed {
            true => Ok((!copy.is_corrupt).then_some(is_witness)),
            false => Err(self.refusal(conn.server)),
        }
    }

    /// Fails unless the format of `conn` has no successor. The proof is the one that a restarted node
    /// needs: more than half of the other servers as witnesses, or else all of them.
    async fn expect_no_successor(&self, conn: &Connection) -> Result<(), Failure> {
        let others = self.pool().filter(|other| *other != conn.server);
        let mut answers = FuturesUnordered::from_iter(others.map(|at| self.ask_about(conn, at)));
        let (asked, mut answered, mut witnesses) = (answers.len(), 0, 0);
        let reserved = self.settings().reservations();
        let all =
            asked + if crate::planted!("reserved-server-is-not-asked") { 0 } else { reserved };
        while 2 * witnesses <= asked + reserved && answered < all {
            let answer = answers.next().await.ok_or_else(|| self.refusal(conn.server))??;
            answered += usize::from(answer.is_some());
            witnesses += usize::from(answer == Some(true));
        }
        Ok(())
    }

    /// A map that has any new server of this `number`, or its reservation. More than half of the members store that first.
    /// So for a removed server this asks until it has such a majority as witnesses, and otherwise all of them.
    async fn latest_word_on(&self, number: usize) -> Result<Map, Failure> {
        let own = self.settings().clone();
        let ask = async |server| {
            let read = async |conn: &Rc<Connection>| map::load_testimony(conn, &own).await;
            (server, self.on_server(server, SILENCE_MAX, read).await)
        };
        let mut answers = FuturesUnordered::from_iter(self.pool().map(ask));
        let (mut known, mut witnesses, mut silence) = (own.clone(), Vec::new(), None);
        while let Some((server, answer)) = answers.next().await {
            match answer {
                Ok((copy, is_witness)) => {
                    known.advance(&copy.map);
                    witnesses.extend(is_witness.then_some(server));
                }
                Err(why) => silence = silence.or(Some(why)),
            }
            witnesses.retain(|&at| known.lists(at));
            if 2 * witnesses.len() > known.members().count() + known.reservations()
                && known.has_heard_of(number)
                && !crate::planted!("absence-needs-every-server")
            {
                return Ok(known);
            }
        }
        silence.filter(|_| !crate::planted!("minority-proves-an-absence")).map_or(Ok(known), Err)
    }

    /// The map that a server had at the last READ of its counters, if that is newer than ours. The driver
    /// has then seen the same word, and is about to follow.
    pub async fn newer_map(&self, conn: &Connection) -> Result<Option<Map>, Fault> {
        let known_copy = &self.known.servers[conn.server].known_copy;
        if known_copy.get() != Some((conn.layout.format_id, conn.settings_word().current)) {
            let stored = map::load_news(conn, &self.known.map).await?;
            if stored.map.revision() > self.settings().revision() {
                return Ok(Some(stored.map));
            } else if stored.is_corrupt {
                return Err(Fault::Unreachable("its copy of the map is damaged".into()));
            }
            known_copy.set(Some((conn.layout.format_id, stored.word.current)));
        }
        Ok(None)
    }

    /// The forwardings of the map that a server has now, or of our own if that is newer.
    pub async fn forwardings_on(&self, conn: &Connection) -> Result<Arc<Forwardings>, Fault> {
        conn.read_counters().await?;
        Ok(self
            .newer_map(conn)
            .await?
            .map_or_else(|| self.forwardings(), |it| it.forwardings().clone().into()))
    }

    /// Fails unless a premise holds in the map that a server has now.
    pub async fn expect_unmoved(&self, server: usize, premise: &Premise) -> Result<(), Failure> {
        let read = async |conn: &Rc<Connection>| self.forwardings_on(conn).await;
        premise.expect_in(&*self.on_server(server, SILENCE_MAX, read).await?)
    }

    /// The failure of a call that has no session with a server. An evicted client never has one again.
    pub fn refusal(&self, server: usize) -> Failure {
        match self.refiller.cache().is_evicted() {
            true => Failure::Refused(Refusal::Evicted),
            false => Failure::unreachable(server),
        }
    }

    /// Waits before another attempt on a server, unless the call has `waited` for long enough.
    async fn pause(
        &self,
        server: usize,
        waited: &mut Silence<Instant>,
        patience: Duration,
    ) -> Result<(), Failure> {
        if self.refiller.cache().is_closing() {
            return Err(Failure::Refused(Refusal::Closed));
        } else if waited.counted() >= patience || self.refiller.cache().is_evicted() {
            return Err(self.refusal(server));
        }
        select(
            self.known.next_session(server),
            self.runtime.sleep_until(self.runtime.now() + RECONNECT),
        )
        .await;
        waited.look(self.runtime.now());
        Ok(())
    }
}

/// Fails while a node has not caught up. Even our own seat does not show that its server is still in the pool.
pub(super) fn has_caught_up(conn: &Connection) -> Result<(), Fault> {
    let behind = || Fault::Unreachable("its node has not caught up".into());
    conn.has_caught_up().then_some(()).ok_or_else(behind)
}

impl Remote for Sessions {
    type Error = Failure;

    fn forwardings(&self) -> Arc<Forwardings> {
        self.refiller.cache().forwardings.load_full()
    }

    fn delay(&self, server: usize) -> Delay {
        let has_failed = self.known.servers.get(server).is_some_and(|it| it.has_failed.get());
        match has_failed && self.conn(server).is_none() || !self.known.has(server) {
            true => Delay::Silent,
            false => Delay::Prompt(Duration::ZERO),
        }
    }

    /// A new server may have taken the number since we last heard, and may have parcels already.
    async fn is_absent(&self, server: usize) -> Result<bool, Failure> {
        if self.known.has(server) {
            let is_drained = self.is_drained(server).await;
            let is_removed =
                |conn: Rc<Connection>| conn.settings_word().state() == ServerState::Removed;
            return match self.conn(server).is_some_and(is_removed) {
                true => Err(Failure::unreachable(server)),
                false if is_drained => self.expect_undisputed(server).map(|()| true),
                false => Ok(false),
            };
        }
        let known = self.latest_word_on(server).await?;
        self.expect_undisputed(server)?;
        // They may all have missed the end of an addition.
        let is_reserved =
            known.reserved_for(server).is_some() && !crate::planted!("reserved-server-is-absent");
        if known.has_servers() && !known.has_heard_of(server) || is_reserved {
            return Err(Failure::unreachable(server));
        }
        Ok(known.addresses(&[]).get(server).is_none_or(String::is_empty))
    }

    /// A node speaks alone for its own format and for those that it has replaced, so an outage of
    /// another server hinders nothing there.
    async fn expect_current(&self, denial: &Denial) -> Result<(), Failure> {
        let &Denial { server, format_id, ref sources, ref premise } = denial;
        if format_id.is_none() && !self.known.has(server) {
            // Most servers were asked.
            return premise.expect_in(&self.forwardings());
        }
        let caught_up = async |conn: &Rc<Connection>| has_caught_up(conn).map(|()| conn.clone());
        let conn = self.on_server(server, SILENCE_MAX, caught_up).await?;
        if format_id.is_some_and(|used| used != conn.layout.format_id) {
            return Err(self.refusal(server));
        }
        let own = short_format(conn.layout.format_id);
        for &source in sources {
            match source {
                Source::Format(hash)
                    if hash != own && !conn.standing.earlier_formats.contains(&hash) =>
                {
                    self.expect_no_successor(&conn).await?;
                }
                // Every member stores an addition before the new server lends a page.
                Source::LinkOn(other) if usize::from(other) != server => {
                    let answer = self.ask_about(&conn, other.into()).await?;
                    answer.ok_or_else(|| self.refusal(other.into()))?;
                }
                _ => {}
            }
        }
        self.expect_unmoved(server, premise).await?;
        self.expect_undisputed(server)
    }

    async fn layout(&self, server: usize) -> Result<Layout, Failure> {
        self.on_server(server, SILENCE_MAX, async |conn| Ok(conn.layout)).await
    }

    async fn read(&self, spans: &[Span], into: &mut [u8]) -> Result<(), Failure> {
        read_spans(spans, into, async |server, work| {
            self.on_server(server, SILENCE_MAX, async |conn| conn.post(work.clone()).await).await
        })
        .await
    }
}

/// Does what [`Remote::read`] asks, by work lists that `post` takes to their servers.
pub(super) async fn read_spans(
    spans: &[Span],
    mut into: &mut [u8],
    post: impl AsyncFn(usize, WorkList) -> Result<Replies, Failure>,
) -> Result<(), Failure> {
    let mut by_server = BTreeMap::<usize, Vec<(u64, &mut [u8])>>::new();
    for span in spans {
        let bytes = into.split_off_mut(..span.len).expect("`into` has room for the spans");
        by_server.entry(span.server).or_default().push((span.address, bytes));
    }
    let reads = by_server.iter_mut().map(async |(&server, reads)| {
        for reads in reads.chunks_mut(READS_MAX) {
            let mut work = WorkList::labelled(steps::PARCEL_READ);
            let places: Vec<_> =
                reads.iter().map(|(at, into)| work.read(*at, into.len())).collect();
            let replies = post(server, work).await?;
            for ((_, into), place) in reads.iter_mut().zip(places) {
                into.copy_from_slice(replies.bytes(place));
            }
        }
        Ok(())
    });
    join_all(reads).await.into_iter().collect()
}
