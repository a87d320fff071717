//! Groups and teams, from what the servers and the wardens say.

use std::collections::BTreeMap;

use keelring::admin::{GroupId, GroupRecord, GroupState, INDEXES, Settings, Team};
use serde::Serialize;

use super::{PoolView, ServerView};
use crate::output::{grouped, pages_text};

#[derive(Default, Serialize)]
pub struct GroupView {
    #[serde(skip)]
    id: GroupId,
    pub name: String,
    /// The client that made it.
    pub owner: String,
    /// How many clients are its members, if the wardens have answered.
    pub members: Option<usize>,
    pub pages: u64,
    /// The slots that its parcels take in the servers' parcel tables.
    pub parts: u64,
    /// How many of its parcels with two copies the wardens know to lack one. If they cannot say, this is the
    /// number of its parts, so that only a count gives zero.
    pub lacking_a_copy: u64,
    /// Whether the wardens can say.
    pub copies_are_counted: bool,
    /// Whether it has ended, and its pages are being given back.
    pub ending: bool,
    /// For about how long it lasts without a member. Without the wardens, this is its whole keep time.
    pub left_s: u64,
    pub servers: Vec<usize>,
}

#[derive(Serialize)]
pub struct TeamView {
    pub pattern: String,
    pub limit: u64,
    /// The pages of its clients, and of the groups that they have made.
    pub pages: u64,
}

impl GroupView {
    /// Parts on silent servers are missing from our own sum.
    fn note_lacking(&mut self, count: Option<u64>) {
        self.lacking_a_copy = count.unwrap_or(self.parts.max(1));
        self.copies_are_counted = count.is_some();
    }
}

/// Adds up each group over the servers, starting with those that have the most pages.
pub(super) fn add_up(servers: &[ServerView]) -> Vec<GroupView> {
    let mut by_name = BTreeMap::new();
    for view in servers {
        for here in view.usage.iter().flat_map(|usage| &usage.groups) {
            let group = by_name.entry((&here.name, here.id)).or_insert_with(|| GroupView {
                id: here.id,
                name: here.name.clone(),
                owner: here.owner.clone(),
                left_s: here.seconds_left,
                ..Default::default()
            });
            group.ending |= here.state != GroupState::Live;
            group.pages += here.pages;
            group.parts += u64::from(here.parts);
            group.note_lacking((group.ending || here.name == INDEXES).then_some(0));
            group.servers.push(view.server);
        }
    }
    let mut groups: Vec<_> = by_name.into_values().collect();
    groups.sort_by_key(|group| std::cmp::Reverse(group.pages));
    groups
}

impl PoolView {
    /// Takes in what only the wardens know. That includes the groups that have sealed nothing.
    pub fn add_records(&mut self, records: Vec<GroupRecord>) {
        let places =
            BTreeMap::from_iter(self.groups.iter().enumerate().map(|(at, it)| (it.id, at)));
        for GroupRecord { id, label, members, time_left, lacking, .. } in records {
            let at = places.get(&id).copied().unwrap_or_else(|| {
                self.groups.push(GroupView::default());
                self.groups.len() - 1
            });
            let group = &mut self.groups[at];
            (group.name, group.owner) = (label.name, label.owner.replace(char::is_control, ""));
            group.note_lacking(lacking);
            (group.members, group.left_s) = (Some(members), time_left.as_secs());
        }
    }

    /// What the wardens have yet to move or to copy.
    pub fn moves(&self) -> impl Iterator<Item = String> {
        let draining = self.servers.iter().filter(|it| it.state() == "draining");
        let left = draining.filter_map(|ServerView { server, usage, .. }| {
            let pages = usage
                .as_ref()?
                .groups
                .iter()
                .filter(|it| it.parts > 0)
                .map(|it| it.pages)
                .reduce(u64::saturating_add)?;
            Some(format!("server {server}: {} of parcels left to move", pages_text(pages)))
        });
        let lacking = self.groups.iter().filter_map(|it| {
            let count = grouped(
                Some(it.lacking_a_copy).filter(|&count| count > 0 && it.copies_are_counted)?,
            );
            Some(format!("group {}: parcels that lack their second copy: {count}", it.name))
        });
        let unknown = self.groups.iter().filter(|it| !it.copies_are_counted).count() as u64;
        left.chain(lacking).chain((unknown > 0).then(|| {
            format!("groups whose second copies the wardens have not counted: {}", grouped(unknown))
        }))
    }

    pub fn add_teams(&mut self, settings: &Settings) {
        let clients = self.clients.iter().map(|it| (&it.name, it.pages));
        let holders = clients.chain(self.groups.iter().map(|it| (&it.owner, it.pages)));
        let teams = settings.teams().map(|(pattern, team)| {
            let pages = holders.clone().filter(|(name, _)| Team::has(pattern, name)).map(|it| it.1);
            TeamView { pattern: pattern.into(), limit: team.limit, pages: pages.sum() }
        });
        self.teams = teams.collect();
    }
}
