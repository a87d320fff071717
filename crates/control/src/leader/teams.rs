//! Counting the pages of teams: those in their clients' seats, and those of the groups that these have made.

use std::collections::BTreeSet;

use super::Leader;
use super::presence::SCAN_AGE_MAX;
use super::shares::Post;
use keelring_protocol::client::parcels::read_holdings;
use keelring_protocol::council::Deposed;
use keelring_protocol::layout::{ClientInfo, GroupId, HolderWord, LeaseWord};
use keelring_protocol::map::{Command, Order, Team, Wish};
use keelring_protocol::{Fault, Instant, planted};

/// Who had which pages on one server, when that last answered.
pub(super) struct Count {
    at: Instant,
    /// The clients that had seats.
    seated: BTreeSet<u64>,
    /// Those that held pages, each with the servers on which it has been seen since.
    held: Vec<(ClientInfo, Vec<usize>)>,
    sealed: Vec<(GroupId, u64)>,
}

impl Leader {
    /// Counts on one server.
    pub(super) async fn count_teams(
        &self,
        post: &Post,
        seats: &[LeaseWord],
        holders: &[HolderWord],
    ) -> Result<(), Fault> {
        let (server, held) = (post.conn.server, read_holdings(&post.conn, seats).await?);
        let held = held.into_iter().map(|it| (it, Vec::new())).collect();
        let seated = seats.iter().zip(holders).filter(|(word, _)| word.state.is_clients());
        let seated = seated.map(|(_, holder)| holder.client()).collect();
        let sealed = post.places.borrow().iter().map(|at| (at.word.group, at.pages())).collect();
        self.team_counts
            .borrow_mut()
            .insert(server, Count { at: self.now(), seated, held, sealed });
        Ok(())
    }

    /// A silent server's count stands, but for the clients that have since left another server, and sit on none that answers.
    fn forget_the_departed(&self) {
        let (mut counts, now) = (self.team_counts.borrow_mut(), self.now());
        let fresh = counts.iter().filter(|(_, it)| now < it.at + SCAN_AGE_MAX);
        let seats = BTreeSet::from_iter(
            fresh.clone().flat_map(|(&at, it)| it.seated.iter().map(move |&id| (id, at))),
        );
        let answering = BTreeSet::from_iter(fresh.map(|(&at, _)| at));
        for (&server, count) in counts.iter_mut() {
            count.held.retain_mut(|(info, others)| {
                let id = HolderWord::new(info.id, 0).client();
                let now = Vec::from_iter(seats.range((id, 0)..(id + 1, 0)).map(|it| it.1));
                if now.is_empty() {
                    return !others.iter().any(|at| *at != server && answering.contains(at));
                }
                others.retain(|at| !now.contains(at));
                others.extend(now);
                true
            });
        }
    }

    /// Answers a client's wish for more of its teams' room.
    pub(super) fn grant(&self, wish: &Wish) -> u64 {
        let map = self.map();
        let teams = Vec::from_iter(map.teams().filter(|(it, _)| Team::has(it, &wish.name)));
        self.grants.borrow_mut().grant(&teams, wish, self.now())
    }

    /// Puts the counts into the map, if they have changed enough.
    pub(super) async fn publish_teams(&self) -> Result<(), Deposed> {
        let map = self.map();
        self.team_counts.borrow_mut().retain(|&server, _| map.lists(server));
        if !planted!("departed-clients-count") {
            self.forget_the_departed();
        }
        self.grants.borrow_mut().keep(|pattern| map.teams().any(|(it, _)| it == pattern));
        let counts = Vec::from_iter(map.teams().filter_map(|(pattern, team)| {
            let (servers, state) = (self.team_counts.borrow(), self.leadership.state());
            let sum = |Count { held, sealed, .. }: &Count| {
                let sealed = sealed.iter().filter(|_| !planted!("team-ignores-its-groups"));
                let sealed = sealed.filter_map(|&(id, pages)| {
                    Some((&*state.groups().get(id)?.label.owner, pages))
                });
                Team::sum(pattern, held.iter().map(|(it, _)| (&*it.name, it.held)).chain(sealed))
            };
            let used = servers.values().map(sum).reduce(u64::saturating_add)?;
            self.grants.borrow_mut().note_count(pattern, used, self.now());
            team.is_outdated_by(used).then(|| (pattern.into(), used))
        }));
        if !counts.is_empty() {
            let nonce = self.around.runtime.random(u64::MAX);
            _ = self.commit(Order { nonce, command: Command::TeamUse { counts } }).await?;
        }
        Ok(())
    }
}
