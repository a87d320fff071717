//! All that the wardens know, and how their leader decides. A decision has no clock, no randomness and no verbs.
//!
//! The leader decides on a draft of the state, and [takes](State::take_changes) the changed rows for the log.

mod cold_start;
pub mod groups;
pub mod import;
mod lineage;
mod rows;

use keelring_verbs::{Level, Lifetime};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use cold_start::{Era, Findings};

use groups::Groups;
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::council::Replicated;
use keelring_protocol::layout::{ClientId, Geometry};
use keelring_protocol::map::Map;
use keelring_protocol::map::{Command, Order};
use keelring_protocol::planted;
use lineage::Lineage;
pub use rows::{Batch, RowChange};
use rows::{Row, Rows, Table, tables};

/// How many commands are remembered, so that a repeat of one undoes no later one.
const NONCES_MAX: u64 = 4096;

/// How many outdated groups the map lists, so that they leave room for operators' commands.
const OUTDATED_GROUPS_MAX: usize = 1024;

/// The tables of the groups have the numbers from this on.
const FIRST_OF_GROUPS: u8 = 64;

/// All that the wardens know. The servers store only its [`Map`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    /// How many batches have made this state.
    batches: Row<u64>,
    lineage: Lineage,
    map: Row<Map>,
    groups: Groups,
    /// The shape of each server's latest format, with which the leader repeats that format.
    geometries: Table<usize, Geometry>,
    /// The boot and the pod in which each of those formats was last seen.
    lifetimes: Table<usize, Lifetime>,
    /// The last run of each server's node that a leader has met.
    runs: Table<usize, u64>,
    /// The nonces and the outcomes of the last commands, in their order.
    done: Table<u64, (u64, Result<(), String>)>,
    /// Whether the disks were doubted or a server was ahead, and nothing has settled that since.
    may_be_old: Row<bool>,
    /// Whether the wardens have gone on without a proof since the log was last rebuilt.
    has_guessed: Row<bool>,
    /// The last client for whose eviction all members were known to be fenced. It has no row before level 14.
    fenced_everywhere: Table<(), u64>,
}

impl Replicated for State {
    type Command = Batch;
    /// Whether the batch was decided on this state.
    type Outcome = bool;

    fn doubt(&mut self) {
        *self.may_be_old = true;
    }

    fn apply(&mut self, Batch { after, rows }: Batch) -> bool {
        let fits = after == *self.batches || planted!("batch-fits-any-state");
        if fits {
            // The warden's run ends, and it says why. To skip a row would split the wardens.
            self.put(&rows).expect("the log is of a later level; upgrade this warden");
        }
        fits
    }
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut rows, of_groups) = (Vec::new(), (FIRST_OF_GROUPS..).zip(self.groups.tables()));
        (0..)
            .zip(self.tables())
            .chain(of_groups)
            .for_each(|(number, it)| it.list(number, &mut rows));
        rows.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<State, D::Error> {
        let mut state = State::default();
        let outcome = state.put(&Vec::deserialize(deserializer)?).map(|()| state);
        outcome.ok_or_else(|| serde::de::Error::custom("a row cannot be read"))
    }
}

/// The rows.
impl State {
    tables! {
        batches,
        lineage.tip,
        lineage.earlier,
        map,
        geometries,
        lifetimes,
        runs,
        done,
        may_be_old,
        has_guessed,
        fenced_everywhere,
    }

    fn changed_rows(&mut self) -> Vec<RowChange> {
        let mut rows = Vec::new();
        (0..).zip(self.tables_mut()).for_each(|(number, it)| it.take_changes(number, &mut rows));
        let of_groups = (FIRST_OF_GROUPS..).zip(self.groups.tables_mut());
        of_groups.for_each(|(number, it)| it.take_changes(number, &mut rows));
        for row in rows.iter().filter(|it| it.table >= FIRST_OF_GROUPS) {
            self.groups.shortlist((row.table - FIRST_OF_GROUPS).into(), row);
        }
        rows
    }

    fn put(&mut self, rows: &[RowChange]) -> Option<()> {
        rows.iter().try_for_each(|row| match row.table.checked_sub(FIRST_OF_GROUPS) {
            Some(table) => self.groups.put(table.into(), row),
            None => self.tables_mut().nth(row.table.into())?.apply(row),
        })?;
        (!self.map.has_servers() || self.map.level().is_supported()).then_some(())
    }

    /// What the decisions since the last call have changed.
    pub fn take_changes(&mut self) -> Batch {
        let after = *self.batches;
        *self.batches += 1;
        Batch { after, rows: self.changed_rows() }
    }
}

/// The decisions.
impl State {
    /// Decides a command. One that is refused changes nothing, and says why.
    pub fn decide(&mut self, Order { nonce, command }: Order) -> Result<(), String> {
        if !self.map.has_servers() {
            return Err(Map::NO_POOL.into());
        } else if let Command::Groups(change) = command {
            let before = (self.groups.decided(), self.map.revision());
            self.groups.apply(change, &self.map, LEASE);
            self.list_outdated_groups();
            if before != (self.groups.decided(), self.map.revision()) {
                self.lineage.decide_in(self.lineage.tip.era);
            }
            return Ok(());
        } else if let Command::Ran { server, run, after } = command {
            if after.is_some() && ![after, Some(run)].contains(&self.run(server)) {
                return Err("another run has come between".into());
            }
            self.runs.insert(server, run);
            return Ok(());
        }
        if let Some((_, outcome)) = self.done.values().find(|(earlier, _)| *earlier == nonce)
            && !planted!("repeated-command-applied")
        {
            return outcome.clone();
        }
        let outcome = self.obey(command);
        let number = self.done.last_key_value().map_or(NONCES_MAX, |(last, _)| last + 1);
        self.done.remove(&(number - NONCES_MAX));
        self.done.insert(number, (nonce, outcome.clone()));
        outcome
    }

    fn obey(&mut self, command: Command) -> Result<(), String> {
        let mut next = self.next_map();
        next.obey(&command)?;
        next.expect_room()?;
        self.follow(next, matches!(command, Command::Remove { is_lost: false, .. }));
        if let Command::Add { server, geometry, lifetime, .. }
        | Command::Formatted { server, geometry, lifetime, .. } = command
        {
            self.geometries.insert(server, geometry);
            self.lifetimes.insert(server, lifetime);
        }
        self.lineage.decide_in(self.lineage.tip.era);
        Ok(())
    }

    /// Notes that every member is fenced for this client's eviction, and so for all before it.
    pub fn note_fences(&mut self, client: ClientId) {
        if self.map.level() >= Level(14) {
            self.fenced_everywhere.insert((), client.0);
        }
    }

    fn next_map(&self) -> Map {
        let mut next = (*self.map).clone();
        next.revision.0 = next.revision.0.saturating_add(1);
        next
    }

    /// Takes the next map. Unless that `is_orderly`, the formats that it lacks are lost with their parts.
    fn follow(&mut self, next: Map, is_orderly: bool) {
        self.geometries.retain(|&at| next.latest_format_id(at) == self.map.latest_format_id(at));
        self.lifetimes.retain(|at| self.geometries.contains_key(at));
        self.groups.follow(&self.map, &next, is_orderly);
        // A server that was ahead may have had all of a group.
        let is_gone = |&at: &usize| {
            !next.lists(at) || next.latest_format_id(at) != self.map.latest_format_id(at)
        };
        if let Some(server) = self.map.members().find(is_gone).filter(|_| *self.may_be_old) {
            self.groups.doubt_names(server);
        }
        *self.map = next;
        self.list_outdated_groups();
    }

    /// Gives the map the outdated groups, if they fit. No close is confirmed that needs one which the map lacks.
    fn list_outdated_groups(&mut self) {
        let outdated_groups = self.groups.outdated_groups();
        if *outdated_groups != self.map.outdated_groups
            && outdated_groups.len() <= OUTDATED_GROUPS_MAX
        {
            let next = Map { outdated_groups: outdated_groups.clone(), ..self.next_map() };
            if next.expect_room().is_ok() {
                *self.map = next;
            }
        }
    }
}

/// What the leader reads.
impl State {
    /// The pool's map.
    pub fn map(&self) -> &Map {
        &self.map
    }

    /// The pool's groups.
    pub fn groups(&self) -> &Groups {
        &self.groups
    }

    /// Whether the log has been found current, or been rebuilt, since the cold start that drew this id.
    pub fn is_current_in(&self, era: u64) -> bool {
        self.map.has_servers() && self.lineage.tip.era == era
    }

    /// Counts the decisions that must outlast the wardens' disks.
    pub fn index(&self) -> u64 {
        self.lineage.tip.index
    }

    /// The word by which a server names the latest of those.
    pub fn mark(&self) -> u64 {
        self.lineage.mark()
    }

    /// Whether the log has the decision that a mark names. Zero names none.
    pub fn contains(&self, mark: u64) -> bool {
        self.lineage.contains(mark)
    }

    /// Whether the wardens' disks are doubted, or a server has been ahead of them.
    pub fn may_be_old(&self) -> bool {
        *self.may_be_old
    }

    /// The last client of which [that](Self::note_fences) was noted.
    pub fn fenced_everywhere(&self) -> Option<ClientId> {
        self.fenced_everywhere.get(&()).copied().map(ClientId)
    }

    /// The last run of a server's node that a leader has met.
    pub fn run(&self, server: usize) -> Option<u64> {
        self.runs.get(&server).copied()
    }

    /// The boot and the pod in which a server's latest format was last seen.
    pub fn lifetime(&self, server: usize) -> Option<Lifetime> {
        self.lifetimes.get(&server).copied()
    }

    /// The shape of a server's latest format.
    pub fn geometry(&self, server: usize) -> Option<Geometry> {
        self.geometries.get(&server).copied()
    }
}

#[cfg(test)]
mod tests;
