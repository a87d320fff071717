//! Counting a team's pages, for a client that cannot wait for the leader's next count, or whose wardens have no leader.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};

use super::Parcels;
use super::ceiling::Reading;
use super::remote::Remote;
use super::sessions::SILENCE_MAX;
use super::shares::{read_labels, read_places};
use super::tally::{Holding, pages_of};
use super::team::LAG;
use crate::base::timing::{RENEWAL, TICK};
use crate::client::transfer::Delay;
use crate::connection::steps;
use crate::council::within;
use crate::layout::{ClientInfo, GroupState, LeaseWord};
use crate::map::Team;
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

/// The clients' pages on a server, and the groups'.
async fn read_both(conn: &Connection) -> Result<(Vec<ClientInfo>, Vec<Holding>), Fault> {
    let seats = conn.read_lease_words(steps::PRESENCE).await?;
    Ok((read_holdings(conn, &seats).await?, read_sealed(conn).await?))
}

impl Parcels {
    /// Keeps the client's [tally](super::tally), from the servers with which it has sessions.
    pub(super) async fn keep_tally(&self) -> Infallible {
        // A slow server is waited for. One whose session ends is left to the leader's count.
        let one = async |conn: Rc<Connection>| read_sealed(&conn).await.unwrap_or_default();
        let all = async || join_all(self.sessions.known.sessions().map(one)).await.concat();
        self.team.tally.keep(&self.refiller, &*self.runtime, all).await
    }

    /// Only a leader changes the count in the map. Without one, a client counts for itself if it grows, if its limit holds it
    /// back, or if its team is nearly full. It goes on until a leader has counted. A client that is in no team sets no timer.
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
            let is_in_doubt = is_held_back || team.has_own_counts() || team.ceiling.is_unled.get();
            if !is_in_doubt && !team.is_nearly_full(&self.sessions.settings()) {
                continue;
            }
            let has_leader = self.groups.has_leader(self.runtime.now() + LAG).await;
            team.ceiling.is_unled.set(!has_leader);
            if has_leader && !is_in_doubt {
                continue;
            } else if has_leader && self.is_map_current().await {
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

    /// Whether we see no more sealed pages than the leader has counted. It may be new, or may not reach our servers.
    async fn is_map_current(&self) -> bool {
        if self.team.contradicts(&self.sessions.settings()) {
            return false;
        }
        let sealed = self.read_nearby(TICK, read_sealed).await.concat();
        self.team.teams(&self.sessions.settings()).iter().all(|(pattern, team)| {
            let pages = pages_of(pattern, &sealed);
            pages <= team.used || !team.is_outdated_by(pages)
        })
    }

    /// Reads each of our teams on the servers that we use.
    pub(super) async fn read_teams(&self) -> Vec<Reading> {
        let servers = self.read_nearby(RENEWAL, read_both).await;
        let teams =
            self.team.teams(&self.sessions.settings()).into_iter().map(|(pattern, team)| {
                let (mut left, mut teammates) = (team.limit, BTreeSet::new());
                for (held, sealed) in &servers {
                    left = left.saturating_sub(pages_of(&pattern, sealed));
                    for it in
                        held.iter().filter(|it| it.id != self.id && Team::has(&pattern, &it.name))
                    {
                        left = left.saturating_sub(it.held);
                        teammates.insert(it.id.0);
                    }
                }
                Reading { left, teammates: teammates.len() as u64 }
            });
        teams.collect()
    }

    /// Reads the servers with which we have sessions, and which answer in time.
    async fn read_nearby<T>(
        &self,
        patience: Duration,
        read: impl AsyncFn(&Connection) -> Result<T, Fault>,
    ) -> Vec<T> {
        let read =
            async |conn: Rc<Connection>| within(&*self.runtime, patience, read(&conn)).await?.ok();
        let sessions = self.sessions.known.sessions();
        let sessions = sessions.filter(|conn| self.sessions.delay(conn.server) != Delay::Silent);
        join_all(sessions.map(read)).await.into_iter().flatten().collect()
    }

    /// Gives the holdings on each server that answers, and the servers that do not.
    async fn read_all_holdings(&self) -> (Vec<(usize, Vec<Holding>)>, ServerSet) {
        let read = async |conn: &Rc<Connection>| {
            let (held, sealed) = read_both(conn).await?;
            Ok(Vec::from_iter(held.into_iter().map(|it| (it.name, it.held)).chain(sealed)))
        };
        let ask = async |at| Some((at, self.sessions.on_server(at, SILENCE_MAX, read).await.ok()?));
        let pool = ServerSet::from_iter(self.sessions.pool());
        let answers = stream::iter(pool.iter()).map(ask).buffer_unordered(COUNTED_AT_ONCE);
        let answers: Vec<_> = answers.filter_map(std::future::ready).collect().await;
        let silent = pool.without(answers.iter().map(|&(at, _)| at).collect());
        (answers, silent)
    }
}
