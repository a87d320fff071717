//! The state machine that the wardens replicate. It has no clock, no randomness and no verbs.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::Geometry;
use super::command::{Command, Order};
use super::groups::Groups;
use super::view::{COMMAND_BITS, Map};
use crate::old::log_3::servers::{Entry, Revision, check_rack};
use crate::old::types::{ClientId, ServerState};

/// How many commands are remembered, so that a repeat of one undoes no later one.
const NONCES_MAX: usize = 4096;

/// How many outdated groups the map lists, so that they leave room for operators' commands.
const OUTDATED_GROUPS_MAX: usize = 1024;

/// How many of a server number's earlier machines the map remembers.
const EARLIER_MACHINES_MAX: usize = 16;

/// All that the wardens know. The servers store only its [`Map`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub map: Map,
    pub groups: Groups,
    /// The shape of each server's latest format, with which the leader repeats that format.
    pub geometries: BTreeMap<usize, Geometry>,
    /// The last run of each server's node that a leader has met.
    pub runs: BTreeMap<usize, u64>,
    /// The last era in which the map was compared with the servers' copies.
    pub era: Option<u32>,
    /// The nonces and the outcomes of the last commands, newest first.
    pub done: VecDeque<(u64, Result<(), String>)>,
}

impl State {
    /// A command that is refused changes nothing, and says why.
    pub fn apply(&mut self, Order { nonce, command }: Order) -> Result<(), String> {
        if let Command::Groups(change) = command {
            let lapses = self.groups.lapses();
            self.groups.apply(change, &self.map);
            // Nothing else on the servers shows a lapse for long.
            if self.groups.lapses() > lapses {
                self.map.revision.0 += 1;
            }
            self.list_outdated_groups();
            return Ok(());
        } else if let Command::Ran { server, run, after } = command {
            if after.is_some() && ![after, Some(run)].contains(&self.run(server)) {
                return Err("another run has come between".into());
            }
            self.runs.insert(server, run);
            return Ok(());
        }
        if let Some((_, outcome)) = self.done.iter().find(|(earlier, _)| *earlier == nonce) {
            return outcome.clone();
        }
        let outcome = self.obey(command);
        self.done.truncate(NONCES_MAX - 1);
        self.done.push_front((nonce, outcome.clone()));
        outcome
    }
}

impl State {
    fn obey(&mut self, command: Command) -> Result<(), String> {
        let (mut next, era_before) = (self.map.clone(), self.era);
        next.revision.0 = next.revision.0.saturating_add(1);
        next.obey(&command)?;
        next.expect_room()?;
        self.geometries.retain(|&at, _| next.latest_format_id(at) == self.map.latest_format_id(at));
        match command {
            Command::Adopt { era, .. } => self.era = Some(era),
            _ if self.era.is_none() => return Err("the wardens have no map yet".into()),
            Command::Add { server, geometry, .. } | Command::Formatted { server, geometry, .. } => {
                self.geometries.insert(server, geometry);
            }
            _ => {}
        }
        let is_orderly = matches!(command, Command::Remove { is_lost: false, .. });
        self.groups.follow(&self.map, &next, is_orderly);
        if let Command::Adopt { found, .. } = &command
            && !(self.map.is_fixed() && found.is_fixed())
        {
            // Within an era, a share may be opened just after its server's survey.
            if self.era != era_before {
                self.groups.demand_proofs(&self.map, &next);
            }
            self.groups.start_cold(&next, found.revision > self.map.revision);
            if found.is_inherited() && (self.map.is_fixed() || self.map.is_foreign_to(found)) {
                self.groups.begin_to_inherit();
            }
        }
        self.map = next;
        self.list_outdated_groups();
        Ok(())
    }

    /// Gives the map the outdated groups, if they fit. No close is confirmed that needs one which the map lacks.
    fn list_outdated_groups(&mut self) {
        let outdated_groups = self.groups.outdated_groups();
        if *outdated_groups != self.map.outdated_groups
            && outdated_groups.len() <= OUTDATED_GROUPS_MAX
        {
            let before = std::mem::replace(&mut self.map.outdated_groups, outdated_groups.clone());
            match self.map.expect_room() {
                Ok(()) => self.map.revision.0 = self.map.revision.0.saturating_add(1),
                Err(_) => self.map.outdated_groups = before,
            }
        }
    }

    pub fn run(&self, server: usize) -> Option<u64> {
        self.runs.get(&server).copied()
    }
}

impl Map {
    /// The revision is already that of the command. A refusal may leave half of the change.
    fn obey(&mut self, command: &Command) -> Result<(), String> {
        let now = self.revision;
        match *command {
            Command::Adopt { ref found, era } => self.adopt(found, era),
            Command::Extension { ref founded } => {
                for (&server, Entry { address, format, .. }) in &founded.servers {
                    if self.expect_vacant(server, address).is_ok() {
                        self.reserved.remove(&server);
                        let entry = self.servers.entry(server).or_default();
                        entry.succeed(address, format.clone(), now);
                        entry.earlier_machines.truncate(EARLIER_MACHINES_MAX);
                    }
                }
            }
            Command::Limit { ref pattern, limit } => self.limits.set(pattern, limit)?,
            Command::Evict { client } => self.evictions.add(ClientId(client)),
            Command::ReloadKeys => self.key_reload = now,
            Command::Reserve { server, ref address } => {
                self.expect_vacant(server, address)?;
                if self.reserved.iter().any(|(other, at)| at == address && *other != server) {
                    return Err("somebody else is adding that node; run this again".into());
                }
                self.reserved.insert(server, address.clone());
            }
            Command::Add { server, ref address, ref rack, ref format, .. } => {
                check_rack(rack)?;
                let is_later = self.latest_format(server).is_none_or(|latest| latest < format);
                if self.reserved.remove(&server).as_ref() != Some(address) || !is_later {
                    return Err(format!("server {server} was added meanwhile; run this again"));
                }
                let entry = self.servers.entry(server).or_default();
                entry.succeed(address, Some(format.clone()), now);
                entry.earlier_machines.truncate(EARLIER_MACHINES_MAX);
                entry.rack.clone_from(rack);
            }
            Command::Drain { server, added, is_draining } => {
                let entry = self.machine(server, added)?;
                let state = if is_draining { ServerState::Draining } else { ServerState::Active };
                if std::mem::replace(&mut entry.state, state) != state {
                    entry.revised = now;
                }
                if self.servers.values().all(|entry| entry.state != ServerState::Active) {
                    return Err(format!("only server {server} lends pages; add another first"));
                }
            }
            Command::Remove { server, drained, is_lost } => {
                self.remove(server, drained, is_lost)?
            }
            Command::Formatted { server, replaces, ref format, .. } => {
                let entry = self.member(server)?;
                if ![replaces, Some(format.id)].contains(&entry.format_id()) {
                    return Err(format!(
                        "server {server} was formatted by somebody else meanwhile"
                    ));
                }
                entry.format = Some(format.clone());
            }
            Command::Rack { server, added, ref rack } => {
                check_rack(rack)?;
                self.machine(server, added)?.rack.clone_from(rack);
            }
            Command::TeamLimit { ref pattern, pages } => self.teams.set(pattern, pages)?,
            Command::TeamUse { ref counts } => {
                for (pattern, used) in counts {
                    self.teams.0.entry(pattern.clone()).and_modify(|team| team.used = *used);
                }
            }
            Command::Silent { ref servers } => self.silent.clone_from(servers),
            Command::Forward { ref changes } => {
                for (number, forwarding) in changes {
                    self.forwardings.remove(number);
                    self.forwardings
                        .extend(forwarding.clone().map(|forwarding| (*number, forwarding)));
                }
            }
            Command::Groups(_) | Command::Ran { .. } => {}
        }
        Ok(())
    }

    fn adopt(&mut self, found: &Map, era: u32) {
        let is_newer = self.is_foreign_to(found) || found.revision >= self.revision;
        let latest = self.revision.max(found.revision);
        if !self.is_founded() || is_newer {
            self.clone_from(found);
        }
        // A silent server may have a map that we have forgotten, and ours must beat that one.
        let adoptions = ((latest.0 >> COMMAND_BITS) + 1).max(era.into());
        self.revision = Revision(adoptions.saturating_mul(1 << COMMAND_BITS));
    }

    fn remove(&mut self, server: usize, drained: Revision, is_lost: bool) -> Result<(), String> {
        if is_lost && self.reserved.remove(&server).is_some()
            || self.has_heard_of(server) && !self.lists(server)
        {
            return Ok(());
        }
        let now = self.revision;
        let entry = self.member(server)?;
        if entry.state == ServerState::Active || entry.revised != drained {
            return Err(format!("server {server} has lent pages again; see `keelring status`"));
        }
        (entry.state, entry.revised) = (ServerState::Removed, now);
        Ok(())
    }

    fn member(&mut self, server: usize) -> Result<&mut Entry, String> {
        let entry = self.servers.get_mut(&server).filter(|it| it.state != ServerState::Removed);
        entry.ok_or_else(|| format!("there is no server {server}; see `keelring status`"))
    }

    fn machine(&mut self, server: usize, added: Revision) -> Result<&mut Entry, String> {
        let entry = Some(self.member(server)?).filter(|entry| entry.added == added);
        entry.ok_or_else(|| {
            format!("another machine has become server {server}; see `keelring status`")
        })
    }
}
