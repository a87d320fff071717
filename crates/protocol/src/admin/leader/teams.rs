//! Counting the pages of teams: those in their clients' seats, and those of the groups that these have made.

use std::collections::BTreeMap;

use super::Leader;
use super::shares::Post;
use crate::connection::steps;
use crate::council::Deposed;
use crate::layout::{ClientInfo, LeaseWord};
use crate::map::{Command, Order, Team};
use crate::{Fault, planted};

/// The pages of each team on one server.
pub(super) type Count = BTreeMap<String, u64>;

impl Leader {
    /// Counts on one server. The count stands while that server is silent.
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
        let (held, state, places) =
            (Vec::from_iter(held), self.leadership.state(), post.places.borrow());
        let sealed = places
            .iter()
            .filter(|_| !planted!("team-ignores-its-groups"))
            .filter_map(|at| Some((&*state.groups().get(at.word.group)?.label.owner, at.pages())));
        let holders =
            Vec::from_iter(held.iter().map(|info| (&*info.name, info.held)).chain(sealed));
        let counts = map.teams().map(|(pattern, _)| {
            let pages = holders.iter().filter(|(name, _)| Team::has(pattern, name));
            (pattern.into(), pages.fold(0, |sum, (_, pages)| pages.saturating_add(sum)))
        });
        self.team_counts.borrow_mut().insert(conn.server, counts.collect());
        Ok(())
    }

    /// Puts the counts into the map, if they have changed enough.
    pub(super) async fn publish_teams(&self) -> Result<(), Deposed> {
        let map = self.map();
        self.team_counts.borrow_mut().retain(|&server, _| map.lists(server));
        let counts = Vec::from_iter(map.teams().filter_map(|(pattern, team)| {
            let servers = self.team_counts.borrow();
            let counts = servers.values().filter_map(|counts| counts.get(pattern).copied());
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
