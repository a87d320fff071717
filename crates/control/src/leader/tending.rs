//! What the leader does for one server: it publishes the map there, stamps the node after a restart,
//! formats a region that has come up blank, and finishes the commands that died half way.

mod flips;

use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join;

use super::Leader;
use super::cold_start::may_stand_in;
use crate::revive::{LastFormat, Revival};
use keelring_protocol::admin::ChangeError;
use keelring_protocol::admin::census::{is_majority_beside, is_silence};
use keelring_protocol::admin::format::confirm;
use keelring_protocol::base::timing::{RENEWAL, TICK, WIDE_POOL};
use keelring_protocol::connection::{Allowance, Found};
use keelring_protocol::layout::{ServerState, SettingsWord};
use keelring_protocol::map::{self, Command, FormatRecord, Map, RegionRun, Revision, Stored};
use keelring_protocol::{Connection, Fault, Server, Unusable, planted};

/// How often the leader checks a copy whose word has not changed. Damage changes no word.
const CHECK_PERIOD: Duration = Duration::from_secs(10);

/// For so long, a blank server of a new pool is worth no warning.
const FIRST_FORMAT_MAX: Duration = Duration::from_secs(30);
const WIDE_CHECK_PERIOD: Duration = Duration::from_secs(60);

/// How often it dials a wide pool's server that awaits a format. All may do so at once, and each format ends with a greeting.
const BLANK_PERIOD: Duration = Duration::from_secs(3);

impl Leader {
    /// Tends the machine that got this number at the revision `added`. Once that machine is removed,
    /// this goes on only until it answers, and has been told.
    pub(super) async fn tend(&self, server: usize, added: Revision) {
        let Some(address) =
            self.map().route(server, &self.around.file, &self.around.added).map(str::to_owned)
        else {
            return;
        };
        let node = (self.around.dial)(server, &address);
        let (mut unusable_since, mut allowance) = (None, Allowance::default());
        let greeting = Rc::<keelring_protocol::base::notify::Notify>::default();
        self.greetings.borrow_mut().insert(server, greeting.clone());
        while self.map().added_at(server) == added {
            let mut found = Found::default();
            let attending = async {
                let conn = Rc::new(node.open_noting(&mut found).await?);
                unusable_since = None;
                conn.link.allowance.set(allowance);
                self.expect_not_ahead(&conn).await?;
                let outcome = try_join(self.attend(&conn, added), self.serve_groups(&conn)).await;
                allowance = conn.link.allowance.get();
                outcome
            };
            let Err(fault) = attending.await;
            if fault.is_unconfirmed() {
                _ = self.confirm_stop(&node).await;
            }
            // The number's next machine has its own tender, whose record is not ours to change.
            if self.map().added_at(server) != added {
                return;
            } else if is_silence(&fault) {
                self.told.borrow_mut().remove(&server);
                if !self.map().lists(server) && planted!("removed-server-is-not-told") {
                    return;
                }
            } else if !self.map().lists(server) {
                return;
            } else {
                // Another server's machine has another boot, which says nothing of this one's.
                let is_foreign = matches!(fault, Fault::Unusable(Unusable::Foreign { .. }));
                let is_gone = self
                    .last_format(server)
                    .zip(found.hello.filter(|_| !is_foreign))
                    .is_some_and(|(last, hello)| last.is_gone(hello));
                // A region that comes back vouches by an old map.
                let may_return =
                    may_stand_in(&fault) && self.map().latest_format(server).is_some() && !is_gone;
                match may_return {
                    true => self.told.borrow_mut().remove(&server),
                    false => self.told.borrow_mut().insert(server, Revision(u64::MAX)),
                };
                if fault == Unusable::Unfinished.into() && !planted!("format-hides-a-member") {
                    self.presence.borrow_mut().see_a_format(server, self.now());
                }
                let since = *unusable_since.get_or_insert(node.runtime.now());
                if matches!(fault, Fault::Unusable(Unusable::Blank | Unusable::Unfinished)) {
                    self.revive(&node, &address, node.runtime.now() - since).await;
                }
            }

            let is_blank = matches!(fault, Fault::Unusable(Unusable::Blank | Unusable::Unfinished));
            let pause = match is_blank && self.is_pool_wide() {
                // A format that is not seen as often as a scan would hide the groups' members.
                true if self.has_groups() => 2 * RENEWAL,
                true => BLANK_PERIOD,
                false => RENEWAL,
            };
            futures_util::future::select(greeting.notified(), std::pin::pin!(self.sleep(pause)))
                .await;
        }
    }

    /// One session. While nothing changes, each round is one small READ.
    async fn attend(&self, conn: &Connection, added: Revision) -> Result<Infallible, Fault> {
        let (server, mut published, mut recorded_by) = (conn.server, None, None);
        let mut checked_at = conn.now();
        let (mut is_assumed, mut noted_by) = (conn.awaits_the_leader().await?, None);
        loop {
            let (map, began) = (self.map(), conn.now());
            if map.added_at(server) != added {
                return Err(Fault::Unreachable("another machine has its number".into()));
            }
            // This shows that the region still has its format, now that we know the map.
            conn.read_counters().await?;
            if conn.now()
                > checked_at + if self.is_pool_wide() { WIDE_CHECK_PERIOD } else { CHECK_PERIOD }
            {
                checked_at = conn.now();
                map::mend(conn, &map).await?;
                self.mend_words(conn).await?;
            }
            if published != Some((map.revision(), conn.settings_word())) {
                let Some(word) = self.reconcile(conn, &map).await? else { continue };
                published = Some((map.revision(), word));
                self.told.borrow_mut().insert(server, map.revision());
                self.warnings.borrow_mut().remove(&Some(server));
            }
            if !map.lists(server) {
                return Err(Unusable::Removed.into());
            }
            map.admit_run(RegionRun::of(conn))?;
            let recorded_by = *recorded_by.get_or_insert(map.revision());
            // A copy must not lend while the other servers could vouch for its original.
            if !planted!("deposed-leader-stamps") && self.note_run(conn).await && is_assumed {
                let noted_by = *noted_by.get_or_insert(self.map().revision());
                if self.is_told(server, noted_by) || planted!("copy-lends-untold") {
                    confirm(&*conn.session).await?;
                    is_assumed = false;
                }
            }
            if !conn.has_caught_up()
                && !is_assumed
                && (conn.was_ever_stamped() || self.is_told(server, recorded_by))
            {
                // The node started before this session, so the map then has all that it has missed.
                if self.leadership.confirm().await.is_ok() || planted!("deposed-leader-stamps") {
                    map::stamp(conn, &self.map()).await?;
                }
            }
            let is_near = conn.now() < began + TICK;
            self.sleep(RENEWAL).await;
            // A wide pool's server that needs nothing is passed over in every other round. A distant session would lapse.
            let needs_nothing = conn.has_caught_up() && self.map().revision() == map.revision();
            if needs_nothing && is_near && self.is_pool_wide() {
                self.sleep(RENEWAL).await;
            }
        }
    }

    pub(super) fn is_pool_wide(&self) -> bool {
        self.map().members().nth(WIDE_POOL).is_some()
    }

    /// Whether too few of the other servers lack this revision to vouch for an earlier region of `server`.
    fn is_told(&self, server: usize, revision: Revision) -> bool {
        let (map, told) = (self.map(), self.told.borrow());
        let untold = map.members().filter(|&at| at != server && told.get(&at) < Some(&revision));
        !is_majority_beside(&map, server, untold.count())
            || planted!("leader-stamps-an-untold-format")
    }

    /// Gives the server the map, and returns its settings word. If the server knows something that the
    /// map lacks, this commits that instead.
    async fn reconcile(&self, conn: &Connection, map: &Map) -> Result<Option<SettingsWord>, Fault> {
        let stored = map::load_beside(conn, map).await?;
        if stored.map.revision() > self.map().revision() {
            self.expect_not_ahead(conn).await?;
        }
        let Some(command) = self.news(conn, map, stored) else {
            return flips::mend_state(conn, map::publish(conn, map).await?).await;
        };
        // A command may have been committed while we looked.
        if self.map().revision() == map.revision() {
            let refused = |error| Fault::Unreachable(format!("{error:?}"));
            self.operator().commit(command).await.map_err(refused)?;
        }
        Ok(None)
    }

    fn news(&self, conn: &Connection, map: &Map, stored: Stored) -> Option<Command> {
        let (server, format, geometry) =
            (conn.server, FormatRecord::of(conn), conn.layout.geometry);
        let (lifetime, drained) = (conn.session.server_hello().lifetime, map.revised_at(server));
        let has_moved = map.latest_format(server).is_some_and(|it| it.place != format.place);
        let is_closed = stored.word.state() == ServerState::Removed
            && map.server_state(server) == ServerState::Draining
            && stored.map.revised_at(server) == drained;
        if !map.lists(server) || map.admit(conn).is_err() {
            None
        } else if has_moved || self.leadership.state().lifetime(server) != Some(lifetime) {
            Some(Command::Formatted {
                server,
                replaces: Some(format.id),
                format,
                geometry,
                lifetime,
            })
        } else {
            (is_closed && !planted!("closed-server-stays")).then_some(Command::Remove {
                server,
                drained,
                is_lost: false,
            })
        }
    }

    fn last_format(&self, server: usize) -> Option<LastFormat> {
        let state = self.leadership.state();
        let (record, geometry) =
            (state.map().latest_format(server)?.clone(), state.geometry(server)?);
        Some(LastFormat { record, geometry, lifetime: state.lifetime(server) })
    }

    async fn revive(&self, node: &Server, address: &str, watched: Duration) {
        let (server, _turn) = (node.index as usize, self.formats.take().await);
        let last = self.last_format(server);
        let settings = last.as_ref().map(LastFormat::flags).unwrap_or_default();
        let news =
            match crate::revive::revive(&self.operator(), (node, address), last, watched).await {
                // An operator is about to give it its first format.
                Ok(Some(Revival::Unknown)) if watched < FIRST_FORMAT_MAX => return,
                Ok(Some(revival @ (Revival::Formatted | Revival::TooEarly))) => revival.to_string(),
                Ok(Some(revival)) => format!("{revival}{settings}"),
                Err(ChangeError::Server { fault, .. }) if fault != Unusable::Contested.into() => {
                    format!("it cannot be formatted: {fault}")
                }
                _ => return,
            };
        self.warn(Some(server), format!("server {server} ({address}) came up blank; {news}"));
    }
}
