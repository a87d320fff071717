//! Changes to a whole pool's settings.
//!
//! A change is first made on one server, as an atomic step, and has then taken effect: every client
//! merges the copies of all its servers. The rest only spreads it, so that it survives that server.
//! Each step opens a session of its own, since waiting for one server would let the others lapse.

use std::collections::BTreeMap;

use futures_util::future::join_all;

use super::remove::{Removal, remove};
use super::{Format, format_with_settings};
use crate::layout::{Geometry, ServerState};
use crate::settings::{self, ADDRESS_LEN_MAX, Limit, Revision, SERVERS_MAX, Settings, Stored};
use crate::{Fault, Server, Unusable};

/// Somebody who reads or changes a pool's settings.
pub struct Operator<'a> {
    /// The addresses in the operator's pool file, which may be out of date.
    pub file: &'a [String],
    /// Makes the way to the server with this number and address.
    pub dial: &'a dyn Fn(usize, &str) -> Server,
    /// The time of day; see [`Settings::next_revision`].
    pub clock: u64,
}

impl std::fmt::Debug for Operator<'_> {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.debug_struct("Operator").field("file", &self.file).finish_non_exhaustive()
    }
}

/// What a pool's servers say about its settings.
#[derive(Clone, Debug, Default)]
pub struct PoolSettings {
    /// The merge of all copies.
    pub settings: Settings,
    /// The pool's servers, as [`Settings::addresses`] gives them.
    pub addresses: Vec<String>,
    /// Each of those servers' own copy, by server number.
    pub copies: BTreeMap<usize, Result<Stored, Fault>>,
}

/// Why a change was not made, or not finished.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChangeError {
    /// The change would be wrong. The text says why, and what to do.
    Refused(String),
    /// The server that is to be removed has so many clients.
    InUse(usize),
    /// The server that is to be removed has so many parts of parcels.
    HasParcels(usize),
    /// A server that the change needs cannot be used. The change may have been made or not.
    Server {
        /// The server's number.
        server: usize,
        /// The server's address.
        address: String,
        /// What went wrong.
        fault: Fault,
    },
}

impl PoolSettings {
    fn is_member(&self, server: usize) -> bool {
        self.copies.contains_key(&server)
    }

    fn expect_member(&self, server: usize) -> Result<(), ChangeError> {
        let numbers: Vec<_> = self.copies.keys().collect();
        let why = || format!("there is no server {server}; choose from {numbers:?}");
        self.is_member(server).then_some(()).ok_or_else(|| ChangeError::Refused(why()))
    }

    /// Fails unless every server that lends pages has answered, as the removal of `lost` requires.
    fn expect_lenders(&self, lost: usize) -> Result<(), ChangeError> {
        let lends = |server: usize| self.settings.server_state(server) == ServerState::Active;
        match self.copies.iter().find(|(server, copy)| lends(**server) && copy.is_err()) {
            Some((server, Err(fault))) => Err(ChangeError::Refused(format!(
                "every server that lends pages must store the removal of server {lost}, but server \
                 {server} cannot be used ({fault}). Bring it back, or drain it too, and run this again"
            ))),
            _ => Ok(()),
        }
    }

    fn blame(&self, server: usize, fault: Fault) -> ChangeError {
        ChangeError::Server { server, address: self.addresses[server].clone(), fault }
    }
}

impl Operator<'_> {
    /// Reads every server's copy, and those of the servers that these copies name.
    pub async fn read(&self) -> PoolSettings {
        let mut settings = Settings::default();
        let mut answers = BTreeMap::<(usize, String), Result<Stored, Fault>>::new();
        loop {
            let addresses = settings.addresses(self.file);
            let unasked = members(&addresses).filter(|member| !answers.contains_key(member));
            let read = async |(server, address): (usize, String)| {
                let copy =
                    async { settings::load(&(self.dial)(server, &address).open().await?).await };
                let copy = copy.await;
                ((server, address), copy)
            };
            let fresh = join_all(unasked.map(read)).await;
            if fresh.is_empty() {
                let copies = members(&addresses).map(|member| (member.0, answers[&member].clone()));
                return PoolSettings { settings, copies: copies.collect(), addresses };
            }
            for copy in fresh.iter().flat_map(|(_, copy)| copy) {
                settings.merge(&copy.settings);
            }
            answers.extend(fresh);
        }
    }

    /// Sets or unsets a limit; see [`Settings::set_limit`].
    ///
    /// # Errors
    ///
    /// Fails if the pattern is bad, or if no server can be used.
    pub async fn set_limit(
        &self,
        pattern: &str,
        limit: Option<Limit>,
    ) -> Result<PoolSettings, ChangeError> {
        let edit = |settings: &mut Settings, revision| settings.set_limit(pattern, limit, revision);
        self.change(self.read().await, edit).await
    }

    /// Asks every client and warden to read the keys in its pool file again.
    ///
    /// # Errors
    ///
    /// Fails if no server can be used.
    pub async fn request_key_reload(&self) -> Result<PoolSettings, ChangeError> {
        let edit = |settings: &mut Settings, revision| {
            settings.request_key_reload(revision);
            Ok(())
        };
        self.change(self.read().await, edit).await
    }

    /// Makes a server lend nothing more.
    ///
    /// # Errors
    ///
    /// Fails if there is no such server, if no other lends pages, or if no server can be used.
    pub async fn drain(&self, server: usize) -> Result<PoolSettings, ChangeError> {
        let known = self.read().await;
        known.expect_member(server)?;
        let edit = |settings: &mut Settings, revision| {
            let addresses = settings.addresses(self.file);
            let lends =
                |other| other != server && settings.server_state(other) == ServerState::Active;
            if !members(&addresses).any(|(other, _)| lends(other)) {
                return Err(format!("only server {server} lends pages; add another first"));
            }
            settings.set_server_state(server, ServerState::Draining, revision);
            Ok(())
        };
        self.change(known, edit).await
    }

    /// Removes a draining server on which no client has a seat. `is_lost` allows the removal of a
    /// draining server that cannot be used, and so cannot say who holds its pages. That server does
    /// not learn of its removal, so every server that lends pages must. If its node starts again,
    /// clients ask those servers before they use it.
    ///
    /// # Errors
    ///
    /// Fails if the server is not draining, is in use, or cannot be used and is not given up. A
    /// server cannot be given up while another that lends pages does not answer.
    pub async fn remove(&self, server: usize, is_lost: bool) -> Result<PoolSettings, ChangeError> {
        let known = self.read().await;
        let not_draining = || {
            let advice = format!("run `keelring server drain {server}` first");
            ChangeError::Refused(format!("server {server} still lends pages; {advice}"))
        };
        if server < SERVERS_MAX && known.settings.server_state(server) == ServerState::Removed {
            let now = self.spread(known.settings).await;
            return if is_lost { now.expect_lenders(server).map(|()| now) } else { Ok(now) };
        }
        known.expect_member(server)?;
        if known.settings.server_state(server) == ServerState::Active {
            return Err(not_draining());
        }
        let removal = async {
            let conn = (self.dial)(server, &known.addresses[server]).open().await?;
            settings::publish(&conn, &known.settings).await?;
            remove(&conn, self.clock).await
        };
        match removal.await {
            // A crash here leaves the removal on that server alone. Every client reads it there.
            Ok(Removal::Done(settings)) => Ok(self.spread(settings).await),
            Ok(Removal::NotDraining) => Err(not_draining()),
            Ok(Removal::InUse(clients)) => Err(ChangeError::InUse(clients)),
            Ok(Removal::HasParcels(parts)) => Err(ChangeError::HasParcels(parts)),
            Err(fault) if !is_lost => Err(known.blame(server, fault)),
            Err(_) => {
                let edit = |settings: &mut Settings, revision| {
                    settings.set_server_state(server, ServerState::Removed, revision);
                    Ok(())
                };
                known.expect_lenders(server)?;
                let now = self.change(known, edit).await?;
                now.expect_lenders(server).map(|()| now)
            }
        }
    }

    /// Lets new clients use a server whose node has restarted, although too few of the other
    /// servers answer to prove that it is still in the pool.
    ///
    /// # Errors
    ///
    /// Fails if there is no such server, as after its removal, or if the server cannot be used.
    pub async fn confirm(&self, server: usize) -> Result<PoolSettings, ChangeError> {
        let known = self.read().await;
        known.expect_member(server)?;
        let catch_up = async {
            let conn = (self.dial)(server, &known.addresses[server]).open().await?;
            settings::catch_up(&conn, &known.settings).await
        };
        let settings = catch_up.await.map_err(|fault| known.blame(server, fault))?;
        Ok(self.spread(settings).await)
    }

    /// Formats the memory node at `address` and adds it to the pool, under the lowest free number.
    /// A server that is in the pool already is not formatted, and lends again if it was draining.
    /// The exception is an added server whose format is unfinished, since it has no page to lose.
    ///
    /// # Errors
    ///
    /// Fails if the pool is full, if the format is refused, or if no other server can be used.
    pub async fn add(&self, address: &str, format: &Format) -> Result<PoolSettings, ChangeError> {
        let known = self.read().await;
        if let Some(server) = known.addresses.iter().position(|member| member == address) {
            let ready = match &known.copies[&server] {
                // A killed attempt's last WRITE can zero the format word after another attempt has
                // named the server. A pool file's word is not enough here, as the file may be old.
                Err(Fault::Unusable(Unusable::Unfinished))
                    if was_added(&known.settings, server, address) =>
                {
                    let (node, format) =
                        ((self.dial)(server, address), Format { force: false, ..*format });
                    format_with_settings(&node, &format, &known.settings).await
                }
                copy => copy.clone().map(drop),
            };
            ready.map_err(|fault| known.blame(server, fault))?;
            let edit = |settings: &mut Settings, revision| {
                settings.set_server_state(server, ServerState::Active, revision);
                Ok(())
            };
            return self.change(known, edit).await;
        }
        if address.len() > ADDRESS_LEN_MAX {
            return Err(ChangeError::Refused(format!(
                "use at most {ADDRESS_LEN_MAX} bytes of address"
            )));
        }
        if let Some((&server, Err(fault))) = known.copies.first_key_value()
            && known.copies.values().all(Result::is_err)
        {
            return Err(known.blame(server, fault.clone()));
        }

        // Add 1. A crash here leaves a server that only its own copy of the settings names. The next
        // attempt keeps that format, because clients may begin to use it at any moment: their pool
        // files may list the server, and the killed attempt's Add 2 may still be in the network.
        let (server, is_discarded) = self.choose_number(&known, address).await?;
        let blame = |fault| ChangeError::Server { server, address: address.into(), fault };
        let with_it = match self.interrupted_add(&known, server, address).await.map_err(blame)? {
            Some((settings, geometry)) if geometry == format.geometry => settings,
            interrupted => {
                let mut with_it = known.settings.clone();
                with_it.add_server(server, address, with_it.next_revision(self.clock));
                let format = Format { force: format.force || is_discarded, ..*format };
                let node = (self.dial)(server, address);
                match (format_with_settings(&node, &format, &with_it).await, interrupted) {
                    // The operator has asked for another geometry, but too late.
                    (Err(Fault::Unusable(Unusable::InUse(_))), Some((settings, _))) => settings,
                    (formatted, _) => formatted.map(|()| with_it).map_err(blame)?,
                }
            }
        };

        // Add 2. Clients begin to use the server when any other server names it.
        let edit = |settings: &mut Settings, _| match settings.addresses(self.file).get(server) {
            Some(other) if !other.is_empty() && other != address => {
                Err(format!("{other} has become server {server} meanwhile; run this again"))
            }
            _ => {
                settings.merge(&with_it);
                Ok(())
            }
        };
        self.change(known, edit).await
    }

    /// The settings and the geometry with which an earlier attempt has formatted this server, if one
    /// did. Fails if the server does not answer, since silence does not prove that none did.
    async fn interrupted_add(
        &self,
        known: &PoolSettings,
        server: usize,
        address: &str,
    ) -> Result<Option<(Settings, Geometry)>, Fault> {
        let conn = match (self.dial)(server, address).open().await {
            Err(Fault::Unusable(_)) => return Ok(None),
            opened => opened?,
        };
        let mut settings = settings::load(&conn).await?.settings;
        settings.merge(&known.settings);
        Ok(was_added(&settings, server, address).then_some((settings, conn.layout.geometry)))
    }

    /// The number for a new server, and whether its region holds a server that the pool has given
    /// up. A node that was in the pool before gets its old number if that is free, so that pool
    /// files which still list it are right again.
    async fn choose_number(
        &self,
        known: &PoolSettings,
        address: &str,
    ) -> Result<(usize, bool), ChangeError> {
        let full = || format!("the pool has {SERVERS_MAX} servers; remove one first");
        let free = (0..SERVERS_MAX).find(|&server| !known.is_member(server));
        let free = free.ok_or_else(|| ChangeError::Refused(full()))?;
        let node = (self.dial)(free, address);
        let former = match node.open().await {
            Err(Fault::Unusable(Unusable::Foreign { pool, server })) if pool == node.pool => {
                server as usize
            }
            _ => return Ok((free, false)),
        };
        if former < SERVERS_MAX && !known.is_member(former) {
            return Ok((former, false));
        }
        let own = async { settings::load(&(self.dial)(former, address).open().await?).await };
        let is_discarded = own.await.is_ok_and(|own| {
            own.word.state() == ServerState::Removed || was_added(&own.settings, former, address)
        });
        Ok((free, is_discarded))
    }

    /// Makes a change on the first server that can be used, which also orders it among the changes
    /// of other operators, and then spreads it. `edit` must be harmless to repeat.
    pub(super) async fn change(
        &self,
        known: PoolSettings,
        edit: impl Fn(&mut Settings, Revision) -> Result<(), String>,
    ) -> Result<PoolSettings, ChangeError> {
        let mut failure = None;
        for (&server, copy) in &known.copies {
            let attempt = async {
                copy.as_ref().map_err(Fault::clone)?;
                let conn = (self.dial)(server, &known.addresses[server]).open().await?;
                let merge_and_edit = |settings: &mut Settings| {
                    settings.merge(&known.settings);
                    edit(settings, settings.next_revision(self.clock))
                };
                settings::update(&conn, merge_and_edit).await
            };
            match attempt.await {
                Ok(Ok(settings)) => return Ok(self.spread(settings).await),
                Ok(Err(why)) => return Err(ChangeError::Refused(why)),
                Err(fault) => _ = failure.get_or_insert(known.blame(server, fault)),
            }
        }
        let all_gone = "every server in the pool file was removed; get a newer pool file";
        Err(failure.unwrap_or_else(|| ChangeError::Refused(all_gone.into())))
    }

    /// Merges the settings into every server's copy.
    async fn spread(&self, settings: Settings) -> PoolSettings {
        let addresses = settings.addresses(self.file);
        let publish = async |(server, address): (usize, String)| {
            let copy = async {
                let conn = (self.dial)(server, &address).open().await?;
                settings::publish(&conn, &settings).await?;
                conn.read_counters().await?;
                settings::load(&conn).await
            };
            (server, copy.await)
        };
        let copies = join_all(members(&addresses).map(publish)).await.into_iter().collect();
        PoolSettings { settings, addresses, copies }
    }
}

/// Whether the settings themselves, without a pool file, give this server this address.
fn was_added(settings: &Settings, server: usize, address: &str) -> bool {
    settings.addresses(&[]).get(server).is_some_and(|added| added == address)
}

fn members(addresses: &[String]) -> impl Iterator<Item = (usize, String)> {
    addresses.iter().cloned().enumerate().filter(|(_, address)| !address.is_empty())
}
