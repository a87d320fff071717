//! An old pool, in plain terms.
//!
//! The newest log goes through one last cold start, in which every server answers that was not given up. So the old
//! wardens' own rules decide which groups live, and which may have lost parcels.

use std::collections::{BTreeMap, BTreeSet};

use keelring_protocol::planted;
use serde::{Deserialize, Serialize};

use super::log::Log;
use super::log_3::groups::{Change, Exposure, Found, Survey};
use super::log_3::{Command, Map, Order, Proof, State};
use super::roll::{Card, Rolls};
use super::types::{Copies, Geometry, GroupId, GroupState, Label, OutdatedGroups, ShareWord};

/// All that the new wardens must know. No client outlasts an upgrade, so no group has members.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Description {
    pub map: Map,
    pub geometries: BTreeMap<usize, Geometry>,
    pub groups: BTreeMap<GroupId, Group>,
    /// The server and the place of each share that an ended group still has on a server which was given up.
    pub ended: Vec<(usize, u16, GroupId)>,
    pub outdated_groups: OutdatedGroups,
    /// A lost server that may have had all of an unknown group, and the names that have been closed since.
    pub forgotten_loss: Option<(usize, BTreeSet<String>)>,
    /// No group was born later.
    pub serial: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Group {
    pub label: Label,
    /// Whether a join of its name leads to it.
    pub has_name: bool,
    /// The place of its share on each server.
    pub shares: BTreeMap<usize, u16>,
    /// A server on which it may have lost parcels.
    pub lost_on: Option<usize>,
    pub exposure: Exposure,
}

/// What one server has to say about the groups.
pub struct Testimony {
    pub format_id: u64,
    pub mark: u64,
    pub shares: Vec<Found>,
}

/// The log from which the old wardens would have started.
#[derive(Default)]
pub struct Choice {
    pub state: State,
    /// The addresses of the voters whose logs are missing.
    pub missing: BTreeSet<String>,
}

impl Choice {
    /// Of two histories, that on the rolls wins. A log of another pool than the `map`'s counts for nothing.
    pub fn among(logs: &[Log], rolls: &Rolls, map: &Map) -> Choice {
        let applied = logs.iter().filter_map(|it| it.applied.as_ref());
        let ours =
            applied.filter(|(tip, it)| rolls.are_of(tip.era.history) || !it.map.is_foreign_to(map));
        let newest = ours.max_by_key(|(tip, _)| (rolls.are_of(tip.era.history), tip.era, tip.last));
        let logged = newest.into_iter().flat_map(|(tip, _)| tip.voters());
        let voters =
            BTreeSet::from_iter(logged.chain(rolls.voters()).filter(|it| !rolls.is_struck(it)));
        let logs_of = |card: &Card| Vec::from_iter(logs.iter().filter(|it| it.id == card.id));
        let mut state = newest.map(|it| it.1.clone()).unwrap_or_default();
        let sure = voters.iter().filter(|card| logs_of(card).iter().any(|it| !it.is_doubted));
        if 2 * sure.count() <= voters.len() {
            state.doubt();
        }
        let missing = voters.into_iter().filter(|card| logs_of(card).is_empty());
        let missing = missing.filter(|_| !planted!("upgrade-needs-only-one-log"));
        Choice { state, missing: missing.map(|card| card.address.clone()).collect() }
    }
}

impl Description {
    /// Describes the pool whose servers have this `map` and say this. Also says whether the log has proved to lack
    /// something, or may. Every group is then partly lost.
    pub fn new(
        Choice { mut state, missing }: Choice,
        map: &Map,
        servers: &BTreeMap<usize, Testimony>,
    ) -> (Description, bool) {
        let marked = servers.values().filter(|it| it.mark != 0).count();
        let is_proven = map.adoptions() == 0 || 2 * marked > map.members().count();
        let highest = servers.values().map(|it| it.mark).max().filter(|_| map.adoptions() > 0);
        let unseen = (!missing.is_empty()).then(|| state.groups.decided() + 1);
        let resume = Command::Resume {
            found: map.clone(),
            era: state.era.map_or(1, |era| era.saturating_add(1)),
            mark: highest
                .filter(|_| !planted!("upgrade-ignores-the-marks"))
                .max(unseen)
                .unwrap_or(0),
            is_provisional: false,
            proof: if is_proven { Proof::Shares } else { Proof::Nothing },
        };
        state.forget_nonces();
        state.apply(Order { nonce: 0, command: resume }).expect("a stored map fits its buffer");

        let is_inherited = state.groups.is_inheriting();
        let mut is_behind = state.groups.is_behind(0);
        for (&server, &Testimony { format_id, ref shares, .. }) in servers {
            let found = Vec::from_iter(
                shares.iter().filter(|it| state.groups.is_news(server, it)).cloned(),
            );
            is_behind |= !found.is_empty() && !is_inherited;
            let live = || shares.iter().map(|it| it.word).filter(|it| it.state == GroupState::Live);
            let proven = live().map(|it| it.group).collect();
            let damaged = live()
                .filter(|it| it.is_damaged)
                .map(|it| Change::Damaged { group: it.group, server });
            for change in [Change::Survey(Survey { server, format_id, found, proven })]
                .into_iter()
                .chain(damaged)
            {
                _ = state.apply(Order { nonce: 0, command: Command::Groups(change) });
            }
        }

        let State { map, mut groups, geometries, .. } = state;
        let given_up = Vec::from_iter(map.members().filter(|it| !servers.contains_key(it)));
        if let Some(&server) = given_up.first().filter(|_| is_behind || is_inherited) {
            groups.doubt_all(server);
            groups.doubt_names(server);
        }
        let living = groups.living().map(|(id, it)| {
            let (label, shares, exposure) =
                (it.label.clone(), it.shares.clone(), it.exposure.clone());
            let has_name = groups.named(&label.name) == Some(id);
            (id, Group { label, has_name, shares, lost_on: it.lost_on, exposure })
        });
        let ended = given_up
            .iter()
            .flat_map(|&at| groups.ended_on(at).map(move |(id, place)| (at, place, id)));
        let (living, ended, serial) = (living.collect(), ended.collect(), groups.serial());
        let (outdated_groups, forgotten_loss) =
            (groups.outdated_groups().clone(), groups.forgotten_loss);
        (
            Description {
                map,
                geometries,
                groups: living,
                ended,
                outdated_groups,
                forgotten_loss,
                serial,
            },
            is_behind,
        )
    }

    /// The shares that a server keeps, of which it `had` these.
    pub fn shares_on(&self, server: usize, had: &[Found]) -> Vec<Found> {
        let damaged =
            had.iter().filter(|it| it.word.is_damaged).map(|it| (it.place, it.word.group));
        let damaged = BTreeSet::from_iter(damaged);
        let shares = self.groups.iter().filter_map(|(&id, group)| {
            let place = *group.shares.get(&server)?;
            let kinds = [Copies::One, Copies::Two].map(|copies| group.exposure.has(server, copies));
            let word = ShareWord::live(id, kinds, damaged.contains(&(place, id)));
            Some(Found { place, word, label: Some(group.label.clone()) })
        });
        shares.collect()
    }
}

#[cfg(test)]
mod tests;
