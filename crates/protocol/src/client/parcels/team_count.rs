//! Counting a team's pages, for a client that cannot wait for the leader's next count, or whose wardens have no leader.

use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};

use super::Parcels;
use super::sessions::SILENCE_MAX;
use super::shares::{read_labels, read_places};
use super::tally::{Holding, pages_of};
use super::team::LAG;
use crate::base::timing::TICK;
use crate::connection::steps;
use crate::council::within;
use crate::layout::{ClientInfo, GroupState, LeaseWord};
use crate::{Connection, Fault, ServerSet, planted};

/// On how many servers a client counts at once. It may have to open a session with each.
const COUNTED_AT_ONCE: usize = 4;

/// What the clients in these seats hold.
pub async fn read_holdings(
    conn: &Connection,
    seats: &[LeaseWord],
) -> Result<Vec<ClientInfo>, Fault> {
    let is_holder = |word: &LeaseWord| word.state.is_clients() && word.log_tail != 0;
    let count = seats.iter().rposition(is_holder).map_or(0, |last| last + 1) * ClientInfo::LEN / 8;
    let infos = conn.read_words(steps::PRESENCE, conn.layout.client_info(0), count as u32).await?;
    let held = infos.chunks(ClientInfo::LEN / 8).zip(seats).filter(|(_, word)| is_holder(word));
    let held = held.filter_map(|(info, _)| {
        ClientInfo::decode(&Vec::from_iter(info.iter().flat_map(|word| word.to_le_bytes())))
    });
    Ok(held.collect())
}

async fn read_sealed(conn: &Connection) -> Result<Vec<Holding>, Fault> {
    let mut places = read_places(conn).await?;
    places.retain(|at| at.word.state == GroupState::Live && at.pages() > 0);
    let labels = read_labels(conn, &places).await?.into_iter().zip(places);
    Ok(labels.filter_map(|(label, at)| Some((label?.owner, at.pages()))).collect())
}

impl Parcels {
    /// Keeps the client's [tally](super::tally), from the servers with which it has sessions.
    pub(super) async fn keep_tally(&self) -> Infallible {
        // A slow server is waited for. One whose session ends is left to the leader's count.
        let one = async |conn: Rc<Connection>| read_sealed(&conn).await.unwrap_or_default();
        let all = async || join_all(self.sessions.known.sessions().map(one)).await.concat();
        self.team.tally.keep(&self.refiller, &*self.runtime, all).await
    }

    /// Only a leader changes the count in the map. Without one, a client that its limit holds back counts for itself, and goes on
    /// until a leader is back. A client that is in no team sets no timer.
    pub(super) async fn count_without_a_leader(&self) -> Infallible {
        let (team, refusals) = (&self.team, &self.refiller.cache().counters().refused_over_limit);
        loop {
            while team.teams(&self.sessions.settings()).is_empty()
                || planted!("only-a-leader-counts")
            {
                team.is_bound.notified().await;
            }
            let before = refusals.get();
            // Each of a fleet's clients reads every seat, so a large pool is counted seldom.
            let rounds = self.sessions.pool().count().div_ceil(4 * COUNTED_AT_ONCE).max(1);
            let spent = within(&*self.runtime, LAG * rounds as u32, team.is_spent.notified()).await;
            let is_held_back = spent.is_some()
                || refusals.get() != before
                || self.refiller.cache().waits_beyond_limit();
            if !is_held_back && !team.has_own_counts() {
                continue;
            } else if self.is_map_current().await {
                team.trust_the_map();
            } else {
                let (answers, silent) = self.read_all_holdings().await;
                team.note_count((&self.sessions.settings(), &self.refiller), silent, |pattern| {
                    answers.iter().map(|(at, all)| (*at, pages_of(pattern, all))).collect()
                });
            }
            team.is_spent.clear();
            team.impose(&self.sessions.settings(), &self.refiller);
        }
    }

    /// Whether there is a leader, and we see no more sealed pages than it has counted. It may not reach our servers.
    async fn is_map_current(&self) -> bool {
        if !self.groups.has_leader(self.runtime.now() + LAG).await {
            return false;
        }
        let sealed = self.read_nearby(TICK).await;
        self.team.teams(&self.sessions.settings()).iter().all(|(pattern, team)| {
            let pages = pages_of(pattern, &sealed);
            pages <= team.used || !team.is_outdated_by(pages)
        })
    }

    /// The groups' pages on the servers with which we have sessions, and which answer in time.
    async fn read_nearby(&self, patience: Duration) -> Vec<Holding> {
        let read = async |conn: Rc<Connection>| {
            within(&*self.runtime, patience, read_sealed(&conn)).await?.ok()
        };
        let sealed = join_all(self.sessions.known.sessions().map(read)).await;
        sealed.into_iter().flatten().flatten().collect()
    }

    /// Gives the holdings on each server that answers, and the servers that do not.
    async fn read_all_holdings(&self) -> (Vec<(usize, Vec<Holding>)>, ServerSet) {
        let read = async |conn: &Rc<Connection>| {
            let seats = conn.read_lease_words(steps::PRESENCE).await?;
            let held = read_holdings(conn, &seats).await?.into_iter().map(|it| (it.name, it.held));
            Ok(Vec::from_iter(held.chain(read_sealed(conn).await?)))
        };
        let ask = async |at| Some((at, self.sessions.on_server(at, SILENCE_MAX, read).await.ok()?));
        let pool = ServerSet::from_iter(self.sessions.pool());
        let answers = stream::iter(pool.iter()).map(ask).buffer_unordered(COUNTED_AT_ONCE);
        let answers: Vec<_> = answers.filter_map(std::future::ready).collect().await;
        let silent = pool.without(answers.iter().map(|&(at, _)| at).collect());
        (answers, silent)
    }
}
