//! The state machine that the wardens replicate. It has no clock, no randomness and no verbs.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::command::{Command, Order, Proof};
use super::groups::{Groups, Trust};
use super::servers::{Entry, Revision, check_rack, forget_a_machine};
use super::view::Map;
use crate::old::types::{ClientId, Geometry, LEASE, Lifetime, NodeStart, ServerState};

/// How many commands are remembered, so that a repeat of one undoes no later one.
const NONCES_MAX: usize = 4096;

/// How many outdated groups the map lists, so that they leave room for operators' commands.
const OUTDATED_GROUPS_MAX: usize = 1024;

/// All that the wardens know. The servers store only its [`Map`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub map: Map,
    pub groups: Groups,
    /// The shape of each server's latest format, with which the leader repeats that format.
    pub geometries: BTreeMap<usize, Geometry>,
    /// The last run of each server's node that a leader has met.
    runs: BTreeMap<usize, u64>,
    /// The last era in which the map was compared with the servers' copies.
    pub era: Option<u32>,
    /// The nonces and the outcomes of the last commands, newest first.
    done: VecDeque<(u64, Result<(), String>)>,
    /// The boot and the pod in which each server's latest format was last seen.
    lifetimes: BTreeMap<usize, Lifetime>,
    /// The start of the last run that was seen to serve each of those formats.
    starts: BTreeMap<usize, NodeStart>,
    /// Whether a cold start has doubted its log, and the servers have yet to settle that.
    may_be_old: bool,
}

impl State {
    /// Hears that a cold start begins with this state, although it may lack confirmed commands.
    pub fn doubt(&mut self) {
        self.may_be_old = true;
    }

    /// Lets the next command have any nonce.
    pub fn forget_nonces(&mut self) {
        self.done.clear();
    }

    /// A command that is refused changes nothing, and says why.
    pub fn apply(&mut self, Order { nonce, command }: Order) -> Result<(), String> {
        let is_old = matches!(command, Command::GroupsUnderLongestLease(_));
        if let Command::Groups(change) | Command::GroupsUnderLongestLease(change) = command {
            let least_keep = if is_old { self.longest_lease() } else { LEASE };
            self.groups.apply(change, &self.map, least_keep);
            self.update_toll();
            self.list_outdated_groups();
            return Ok(());
        } else if let Command::Ran { server, run, after, start } = command {
            if after.is_some() && ![after, Some(run)].contains(&self.run(server)) {
                return Err("another run has come between".into());
            }
            self.runs.insert(server, run);
            self.starts.insert(server, start);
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

    fn obey(&mut self, command: Command) -> Result<(), String> {
        let is_allowed = command.may_be_provisional() || matches!(command, Command::Resume { .. });
        if self.map.is_provisional() && !is_allowed {
            return Err("the wardens were waiting for a silent server; run this again".into());
        }
        let (mut next, era_before) = (self.map.clone(), self.era);
        next.revision.0 = next.revision.0.saturating_add(1);
        next.obey(&command)?;
        next.expect_room()?;
        self.geometries.retain(|&at, _| next.latest_format_id(at) == self.map.latest_format_id(at));
        self.starts.retain(|&at, _| next.latest_format_id(at) == self.map.latest_format_id(at));
        self.lifetimes.retain(|at, _| self.geometries.contains_key(at));
        match command {
            Command::Adopt { era, .. } | Command::Resume { era, .. } => self.era = Some(era),
            _ if self.era.is_none() => return Err("the wardens have no map yet".into()),
            Command::Add { server, geometry, lifetime, .. }
            | Command::Formatted { server, geometry, lifetime, .. } => {
                self.geometries.insert(server, geometry);
                self.lifetimes.insert(server, lifetime);
            }
            _ => {}
        }
        let is_orderly = matches!(command, Command::Remove { is_lost: false, .. });
        self.groups.follow(&self.map, &next, is_orderly);
        let is_cold = self.era != era_before;
        match &command {
            Command::Adopt { found, .. } => self.resume(found, &next, (0, Proof::Nothing), is_cold),
            Command::Resume { found, mark, proof, .. } => {
                self.resume(found, &next, (*mark, *proof), is_cold)
            }
            _ if is_orderly => {}
            _ => next.note_unknown_toll(&self.map),
        }
        next.toll = next.toll_of(&self.groups);
        self.map = next;
        self.list_outdated_groups();
        Ok(())
    }

    /// Tells the groups of an adoption, which has `found` one map and makes the `next`.
    fn resume(&mut self, found: &Map, next: &Map, (mark, proof): (u64, Proof), is_cold: bool) {
        let may_have_forgotten = !next.is_provisional()
            && std::mem::take(&mut self.may_be_old)
            && proof == Proof::Nothing;
        let State { map, groups, .. } = self;
        if !(map.is_fixed() && found.is_fixed()) {
            let has_forgotten =
                found.rank() > map.rank() || groups.is_behind(mark) || may_have_forgotten;
            // Within an era, a share may be opened just after its server's survey.
            if is_cold {
                groups.demand_proofs(map, next);
            }
            let trust = match proof {
                _ if has_forgotten => Trust::Behind,
                _ if next.is_provisional() => Trust::Pending,
                Proof::Shares => Trust::Proven,
                Proof::Nothing | Proof::Decisions => Trust::Unproven,
            };
            groups.start_cold(next, mark, trust);
            if found.is_inherited() && (map.is_fixed() || map.is_foreign_to(found)) {
                groups.begin_to_inherit();
                found.disinherited().into_iter().for_each(|server| groups.doubt_names(server));
            } else if has_forgotten {
                next.forgotten_loss(map).into_iter().for_each(|server| groups.doubt_names(server));
            }
        }
        if !next.is_provisional() {
            groups.note_adoption();
        }
    }

    fn update_toll(&mut self) {
        let toll = self.map.toll_of(&self.groups);
        if std::mem::replace(&mut self.map.toll, toll) != toll {
            self.map.revision.0 = self.map.revision.0.saturating_add(1);
        }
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

    fn longest_lease(&self) -> Duration {
        let leases = self.map.members().filter_map(|at| Some(self.geometry(at)?.lease));
        leases.max().unwrap_or(LEASE)
    }

    pub fn geometry(&self, server: usize) -> Option<Geometry> {
        self.geometries.get(&server).copied()
    }
}

impl Map {
    /// The revision is already that of the command. A refusal may leave half of the change.
    fn obey(&mut self, command: &Command) -> Result<(), String> {
        let now = self.revision;
        match *command {
            Command::Adopt { ref found, era } => self.adopt(found, era, false),
            Command::Resume { ref found, era, is_provisional, .. } => {
                self.adopt(found, era, is_provisional)
            }
            Command::Extension { ref founded } => {
                for (&server, Entry { address, format, .. }) in &founded.servers {
                    if self.expect_vacant(server, address).is_ok() {
                        self.reserved.remove(&server);
                        let entry = self.servers.entry(server).or_default();
                        entry.succeed(address, format.clone(), now);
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
                entry.rack.clone_from(rack);
                forget_a_machine(&mut self.servers);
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
            Command::Supersede { original } => self.supersede(original),
            Command::Groups(_) | Command::GroupsUnderLongestLease(_) | Command::Ran { .. } => {}
        }
        Ok(())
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
