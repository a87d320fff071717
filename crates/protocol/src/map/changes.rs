//! What each command does to the map.

use std::collections::BTreeMap;

use super::command::Command;
use super::rules::Limit;
use super::servers::{AddedServers, Entry, FormatRecord, Revision, check_rack, forget_a_machine};
use super::view::{COMMAND_BITS, Map};
use crate::layout::{ClientId, ServerState};
use crate::planted;

impl Map {
    /// The revision is already that of the command. A refusal may leave half of the change.
    pub fn obey(&mut self, command: &Command) -> Result<(), String> {
        use Command::{Add, Limit, Rack, Reserve, TeamLimit};
        let may_grow = matches!(
            command,
            Add { .. } | Limit { .. } | Rack { .. } | Reserve { .. } | TeamLimit { .. }
        );
        let before = may_grow.then(|| self.clone());
        self.change(command)?;
        before.map_or(Ok(()), |before| self.expect_room_for_repairs(&before))
    }

    fn change(&mut self, command: &Command) -> Result<(), String> {
        let now = self.revision;
        match *command {
            Command::Limit { ref pattern, limit } => self.limits.set(pattern, limit)?,
            Command::Evict { client } => self.evictions.add(ClientId(client)),
            Command::Wardens(ref list) => _ = self.wardens.advance(list),
            Command::Level(level) if !keelring_verbs::Level(level).is_supported() => {
                return Err(format!(
                    "the wardens' leader lacks level {level}; upgrade the wardens first"
                ));
            }
            Command::Level(level) => self.level = level.max(self.level),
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
                if ![replaces, Some(format.id)].contains(&entry.format_id())
                    && !planted!("late-format-recorded")
                {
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
            Command::Groups(_) | Command::Ran { .. } => {}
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
        if entry.state == ServerState::Active
            || entry.revised != drained && !planted!("removal-of-a-later-drain")
        {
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
        let entry = Some(self.member(server)?)
            .filter(|entry| entry.added == added || planted!("command-strikes-a-successor"));
        entry.ok_or_else(|| {
            format!("another machine has become server {server}; see `keelring status`")
        })
    }
}

impl Map {
    /// The map of a new pool with the servers, limits and teams of a pool file. No server has a format yet.
    #[doc(hidden)]
    pub fn first(
        pool_id: u64,
        (file, added): (&[String], &AddedServers),
        limits: &BTreeMap<String, Limit>,
        teams: &BTreeMap<String, u64>,
    ) -> Result<Map, String> {
        let mut map = Map { pool_id, level: keelring_verbs::Level::NEWEST.0, ..Map::default() };
        for (server, address) in file.iter().enumerate().filter(|(_, at)| !at.is_empty()) {
            let (address, added) = (address.clone(), Revision(added.contains_key(&server).into()));
            map.servers.insert(server, Entry { address, added, ..Entry::default() });
        }
        teams.iter().try_for_each(|(pattern, &pages)| map.teams.set(pattern, Some(pages)))?;
        limits.iter().try_for_each(|(pattern, &limit)| map.limits.set(pattern, Some(limit)))?;
        map.expect_room_for_repairs(&Map::default()).map(|()| map)
    }

    /// Takes the revision past all that wardens before this era can have given out. A silent server may have one.
    pub fn outdo(&mut self, seen: Revision, era: u32) {
        let cold_starts = ((self.revision.max(seen).0 >> COMMAND_BITS) + 1).max(era.into());
        if !self.has_servers() || !planted!("adoption-without-a-jump") {
            self.revision = Revision(cold_starts.saturating_mul(1 << COMMAND_BITS));
        }
    }

    /// Takes in a member's region, unless the format on record has replaced it.
    pub fn accept_format(&mut self, server: usize, format: &FormatRecord) {
        if let Ok(entry) = self.member(server) {
            let later = entry.format.take().filter(|it| it.may_follow(format));
            entry.format = later.or(Some(format.clone()));
        }
    }

    /// Takes in what only a forgotten map has. It is no older for having a lower revision, if the wardens have gone on without it.
    pub fn absorb(&mut self, forgotten: &Map) {
        for (&server, entry) in &forgotten.servers {
            if !self.has_heard_of(server)
                && !self.members().any(|at| self.first_address(at) == Some(&entry.address))
            {
                self.reserved.remove(&server);
                self.servers.insert(server, entry.clone());
            }
        }
        for (number, forwarding) in &forgotten.forwardings {
            self.forwardings.entry(*number).or_insert_with(|| forwarding.clone());
        }
        forgotten.evictions.clients().for_each(|client| self.evictions.add(client));
        self.level = self.level.max(forgotten.level);
    }

    /// Removes members whose nodes an operator has stopped for good.
    pub fn give_up(&mut self, lost: &[usize]) -> Result<(), String> {
        let now = self.revision;
        for &server in lost {
            self.reserved.remove(&server);
            if let Ok(entry) = self.member(server) {
                (entry.state, entry.revised) = (ServerState::Removed, now);
            }
        }
        self.members().next().map(drop).ok_or("that would give up every server".into())
    }

    /// A server whose memory has gone since the map `known`.
    pub fn loss_since(&self, known: &Map) -> Option<usize> {
        let is_lost = |&(&server, entry): &(&usize, &Entry)| {
            let is_unknown = |it: &FormatRecord| known.latest_format_id(server) != Some(it.id);
            entry.format.iter().any(|it| !it.earlier.is_empty() && is_unknown(it))
                || entry.state == ServerState::Removed && entry.revised > known.revision
                || !entry.earlier_machines.is_empty() && entry.added > known.revision
        };
        self.servers.iter().find(is_lost).map(|(&server, _)| server)
    }
}
