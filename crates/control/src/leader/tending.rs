//! What the leader does for one server: it publishes the map there, stamps the node after a restart,
//! formats a region that has come up blank, and finishes the commands that died half way.

use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join;

use super::Leader;
use super::adoption::may_stand_in;
use super::shares::Post;
use crate::revive::LastFormat;
use keelring_protocol::admin::ChangeError;
use keelring_protocol::admin::census::{is_majority_beside, is_silence};
use keelring_protocol::admin::format::confirm;
use keelring_protocol::base::timing::RENEWAL;
use keelring_protocol::connection::{Allowance, Found};
use keelring_protocol::layout::{ServerState, SettingsWord};
use keelring_protocol::map::{self, Command, FormatRecord, Map, RegionRun, Revision, Stored};
use keelring_protocol::{Connection, Fault, Server, Unusable, planted};

/// How often the leader checks a copy whose word has not changed. Damage changes no word.
const CHECK_PERIOD: Duration = Duration::from_secs(10);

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
        while self.map().added_at(server) == added {
            let mut found = Found::default();
            let attending = async {
                let conn = Rc::new(node.open_noting(&mut found).await?);
                unusable_since = None;
                conn.link.allowance.set(allowance);
                let outcome = try_join(self.attend(&conn, added), self.serve_groups(&conn)).await;
                allowance = conn.link.allowance.get();
                outcome
            };
            let Err(fault) = attending.await;
            if fault.is_unconfirmed()
                && (self.has_adopted() || !planted!("adoption-confirms-no-stop"))
            {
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
                let since = *unusable_since.get_or_insert(node.runtime.now());
                if matches!(fault, Fault::Unusable(Unusable::Blank | Unusable::Unfinished)) {
                    self.revive(&node, &address, node.runtime.now() - since).await;
                }
            }
            self.sleep(RENEWAL).await;
        }
    }

    /// One session. While nothing changes, each round is one small READ.
    async fn attend(&self, conn: &Connection, added: Revision) -> Result<Infallible, Fault> {
        let (server, mut published, mut recorded_by) = (conn.server, None, None);
        let mut checked_at = conn.now();
        let (mut is_assumed, mut noted_by) = (conn.awaits_the_leader().await?, None);
        loop {
            let map = self.map();
            if map.added_at(server) != added {
                return Err(Fault::Unreachable("another machine has its number".into()));
            }
            // This shows that the region still has its format, now that we know the map.
            conn.read_counters().await?;
            if conn.now() > checked_at + CHECK_PERIOD {
                checked_at = conn.now();
                map::mend(conn, &map).await?;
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
            if self.note_run(conn).await && is_assumed {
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
            self.sleep(RENEWAL).await;
        }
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
        if map.is_foreign_to(&stored.map) && !stored.map.is_fixed() {
            self.rival_met.notify();
        }
        let is_later = self.is_later_founding(conn, map).await?;
        let Some(command) = self.news(conn, map, stored, is_later) else {
            return Ok(Some(map::publish(conn, map).await?.word));
        };
        // A command may have been committed while we looked.
        if self.map().revision() == map.revision() {
            let refused = |error| Fault::Unreachable(format!("{error:?}"));
            self.operator().commit(command).await.map_err(refused)?;
        }
        Ok(None)
    }

    /// Whether another founding has provably come after the server's latest format, at the same path.
    async fn is_later_founding(&self, conn: &Connection, map: &Map) -> Result<bool, Fault> {
        let is_gone = |last: LastFormat| last.is_gone(conn.session.server_hello());
        let start = self.leadership.state().start(conn.server);
        Ok(map.admit(conn) == Err(Unusable::OtherFounding)
            && (self.last_format(conn.server).is_some_and(is_gone)
                || conn.was_formatted_after(map.latest_format_id(conn.server), start).await?))
    }

    fn news(
        &self,
        conn: &Connection,
        map: &Map,
        stored: Stored,
        is_later: bool,
    ) -> Option<Command> {
        let (server, format, geometry) =
            (conn.server, FormatRecord::of(conn), conn.layout.geometry);
        let (replaces, drained) = (map.latest_format_id(server), map.revised_at(server));
        let lifetime = conn.session.server_hello().lifetime;
        let is_new = replaces != Some(format.id);
        let has_moved = map.latest_format(server).is_some_and(|it| it.place != format.place);
        let formatted = Command::Formatted { server, replaces, format, geometry, lifetime };
        let is_foreign = map.is_foreign_to(&stored.map);
        let has_our_servers =
            || map.shares_a_region(&stored.map) && map.members().all(|at| stored.map.lists(at));
        if stored.map.revision() > map.revision() && (!is_foreign || has_our_servers()) {
            Some(Command::Adopt { found: stored.map, era: self.leadership.era() })
        } else if !map.lists(server) || map.admit_run(RegionRun::of(conn)).is_err() {
            None
        } else if is_new {
            let is_sibling = |it: &Rc<Post>| {
                it.conn.server != server && it.conn.standing.founding == conn.standing.founding
            };
            // Rival wardens may have left any map here, even a branch of ours. Only the headers stay.
            let has_sibling = self.posts.borrow().values().any(is_sibling)
                && !planted!("sibling-region-is-refused");
            let is_half_ours = has_sibling && conn.standing.founding != map.founding
                || is_foreign && map.shares_a_region(&stored.map);
            is_successor(conn, map, &stored, is_half_ours, is_later).then_some(formatted)
        } else if has_moved || self.leadership.state().lifetime(server) != Some(lifetime) {
            Some(formatted)
        } else if is_foreign
            && map.could_annex(&stored.map)
            && !planted!("new-founding-not-annexed")
        {
            Some(Command::Annex { founded: stored.map })
        } else {
            let is_closed = stored.word.state() == ServerState::Removed
                && map.server_state(server) == ServerState::Draining
                && stored.map.revised_at(server) == drained;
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
        let news =
            match crate::revive::revive(&self.operator(), (node, address), last, watched).await {
                Ok(Some(revival)) => revival.to_string(),
                Err(ChangeError::Server { fault, .. }) if fault != Unusable::Contested.into() => {
                    format!("it cannot be formatted: {fault}")
                }
                _ => return,
            };
        self.warn(Some(server), format!("server {server} ({address}) came up blank; {news}"));
    }
}

/// Whether a format that the map lacks has taken the place of the server's latest. Its formatter has
/// died, or could not know of the wardens.
fn is_successor(
    conn: &Connection,
    map: &Map,
    stored: &Stored,
    is_half_ours: bool,
    is_later: bool,
) -> bool {
    let (format, is_ours) = (FormatRecord::of(conn), conn.standing.founding == map.founding);
    let is_wardenless = (stored.map.is_fixed() || is_half_ours) && !stored.is_corrupt;
    // Revisions of two foundings come from two clocks, and so say nothing of their order.
    let follows = |latest| if is_ours { &format > latest } else { is_wardenless && is_later };
    match map.latest_format(conn.server) {
        None => is_ours || is_wardenless && is_later,
        Some(latest) if latest.place == format.place || planted!("stray-format-recorded") => {
            !planted!("format-left-unrecorded") && follows(latest)
        }
        // An operator made it on another path without finding the wardens, and it lends already.
        Some(latest) => {
            is_wardenless
                && follows(latest)
                && conn.has_caught_up()
                && !planted!("moved-server-not-taken-over")
        }
    }
}
