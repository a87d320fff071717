//! Counting the pages of teams: those in their clients' seats, and those of the groups that these have made.

use std::collections::BTreeMap;

use super::Leader;
use super::shares::Post;
use crate::connection::steps;
use crate::council::Deposed;
use crate::layout::{ClientInfo, GroupId, LeaseWord};
use crate::map::{Command, Order, Team};
use crate::{Fault, Instant, planted};

/// What the leader has last seen on one server.
pub(super) struct Count {
    /// The pages in the seats of each team's clients.
    held: BTreeMap<String, u64>,
    /// If the server is silent beyond this time, those clients may all have left.
    held_until: Instant,
    sealed: Vec<(GroupId, u64)>,
}

impl Leader {
    /// Counts on one server.
    pub(super) async fn count_teams(&self, post: &Post, seats: &[LeaseWord]) -> Result<(), Fault> {
        let (conn, map) = (&post.conn, self.map());
        let is_holder = |word: &LeaseWord| word.state.is_clients() && word.log_tail != 0;
        let count =
            seats.iter().rposition(is_holder).map_or(0, |last| last + 1) * ClientInfo::LEN / 8;
        let infos =
            conn.read_words(steps::PRESENCE, conn.layout.client_info(0), count as u32).await?;
        let held = infos.chunks(ClientInfo::LEN / 8).zip(seats).filter(|(_, word)| is_holder(word));
        let held = held.filter_map(|(info, _)| {
            ClientInfo::decode(&Vec::from_iter(info.iter().flat_map(|word| word.to_le_bytes())))
        });
        let infos = Vec::from_iter(held);
        let held = map.teams().map(|(pattern, _)| {
            let own = infos.iter().filter(|info| Team::has(pattern, &info.name));
            (pattern.into(), own.fold(0, |sum, info| info.held.saturating_add(sum)))
        });
        let count = Count {
            held: held.collect(),
            held_until: self.now() + conn.layout.geometry.lease,
            sealed: post.places.borrow().iter().map(|at| (at.word.group, at.pages())).collect(),
        };
        self.team_counts.borrow_mut().insert(conn.server, count);
        Ok(())
    }

    /// A team's pages on one server. Of a silent one, only those count that the team is known to have still.
    fn pages_of(&self, pattern: &str, server: usize, count: &Count) -> Option<u64> {
        let is_stale = self.now() > count.held_until
            && !self.posts.borrow().contains_key(&server)
            && !planted!("silent-seats-count-for-ever");
        let held = count.held.get(pattern).map(|&held| if is_stale { 0 } else { held })?;
        let state = self.leadership.state();
        let sealed = count.sealed.iter().filter(|(id, _)| {
            state.groups().get(*id).is_some_and(|it| Team::has(pattern, &it.label.owner))
                && !planted!("team-ignores-its-groups")
        });
        Some(sealed.fold(held, |sum, (_, pages)| pages.saturating_add(sum)))
    }

    /// Puts the counts into the map, if they have changed enough.
    pub(super) async fn publish_teams(&self) -> Result<(), Deposed> {
        let map = self.map();
        self.team_counts.borrow_mut().retain(|&server, _| map.lists(server));
        let counts = Vec::from_iter(map.teams().filter_map(|(pattern, team)| {
            let servers = self.team_counts.borrow();
            let counts =
                servers.iter().filter_map(|(&at, count)| self.pages_of(pattern, at, count));
            let used =
                counts.reduce(u64::saturating_add).filter(|&used| team.is_outdated_by(used))?;
            Some((pattern.into(), used))
        }));
        if !counts.is_empty() {
            let nonce = self.around.runtime.random(u64::MAX);
            _ = self
                .leadership
                .commit(Order { nonce, command: Command::TeamUse { counts } })
                .await?;
        }
        Ok(())
    }
}
