//! Formatting a member of the pool. The first format has the wardens begin the pool.

use std::collections::BTreeMap;

use keelring_verbs::ServerHello;

use super::census::Census;
use super::error::ChangeError;
use super::format::{Format, RegionSurvey};
use super::operator::{Operator, expect_member};
use crate::map::{self, Command, Limit, Map, Request};
use crate::{Fault, Server, Unusable, planted};

const FORGOTTEN: &str = "has a pool that the wardens do not know; run `keelring recover`";

impl Operator<'_> {
    /// Says whether [`format`](Self::format) would refuse, and changes nothing.
    ///
    /// # Errors
    ///
    /// Fails as `format` would.
    pub async fn check_format(&self, server: usize, format: &Format) -> Result<(), ChangeError> {
        let mut map = self.ask(Request::Read).await?;
        let is_first = !map.has_servers();
        if is_first {
            map = self.first_map(server, &[].into(), &[].into())?;
            // One look at all servers does for a command that checks each.
            if map.members().next() == Some(server) {
                self.expect_no_pool(format.force).await?;
            }
        }
        let (known, node) = self.node_to_format(map, server, format).await?;
        let check = async { RegionSurvey::of(&node).await?.check(&node, format, &known.map).await };
        check.await.map(drop).map_err(|fault| match fault {
            // That fault's own advice would destroy a region that the wardens have merely forgotten.
            Fault::Unusable(Unusable::OtherHistory) if is_first => ChangeError::Refused(format!(
                "server {server} ({}) {FORGOTTEN}",
                known.addresses[server]
            )),
            _ => known.blame(server, fault),
        })
    }

    /// Makes every page of a server free, and has the wardens record the new format. If they have no pool, they
    /// begin one with the pool file's servers and with these `limits`.
    ///
    /// # Errors
    ///
    /// Fails if there is no such server, if somebody else is formatting it, or if the wardens do not answer.
    /// Unless forced, it also fails if the server is in use or holds something else. It begins no pool while a
    /// server is silent or has one, and replaces no region while more than half of the others are silent.
    pub async fn format(
        &self,
        server: usize,
        format: &Format,
        limits: &BTreeMap<String, Limit>,
    ) -> Result<Census, ChangeError> {
        self.format_with_teams(server, format, limits, &BTreeMap::new()).await
    }

    /// The same, for a pool file that also has the limits of teams.
    pub async fn format_with_teams(
        &self,
        server: usize,
        format: &Format,
        limits: &BTreeMap<String, Limit>,
        teams: &BTreeMap<String, u64>,
    ) -> Result<Census, ChangeError> {
        let mut map = self.ask(Request::Read).await?;
        if !map.has_servers() {
            let first = self.first_map(server, limits, teams)?;
            expect_member(&first, server)?;
            self.expect_no_pool(format.force).await?;
            map = self.ask(Request::Create(Box::new(first))).await?;
        }
        let (known, node) = self.node_to_format(map, server, format).await?;
        let (blame, replaces) =
            (|fault| known.blame(server, fault), known.map.latest_format_id(server));
        // The server must not lend while the others would still vouch for an earlier region.
        let lends = replaces.is_none() || planted!("format-lends-before-it-tells");

        let survey = RegionSurvey::of(&node).await.map_err(blame)?;
        // The leader may have formatted the region since we read the map. It would then refuse to record our format.
        let is_later =
            survey.open(&node).is_ok_and(|it| known.map.admit(&it) == Err(Unusable::Unfinished));
        if is_later && self.ask(Request::Read).await?.latest_format_id(server) != replaces {
            return Err(blame(Unusable::Contested.into()));
        }
        let (hello, geometry) = (survey.hello(), format.geometry);
        let record = async |format| {
            self.commit(Command::Formatted {
                server,
                replaces,
                format,
                geometry,
                lifetime: hello.lifetime,
            })
            .await
        };
        let map =
            survey.format(&node, format, &known.map, lends, record).await.map_err(blame)??;
        let mut now = Census { map, ..known };
        if !lends {
            let (id, was_usable) = (now.map.latest_format_id(server), now.copies[&server].is_ok());
            now = self.spread(now.map).await;
            if !was_usable {
                now.expect_half(server, "format")?;
            }
            // If this fails, the leader or the first client stamps the node.
            _ = stamp_run(&node, hello, id, &now.map).await;
        }
        self.greet(server).await;
        Ok(now)
    }

    /// Gives the leader a moment to leave its first mark on a new region. A cold start counts no server that lacks one.
    pub(super) async fn greet(&self, server: usize) {
        _ = self.call::<()>(&Request::Greet(server)).await;
    }

    fn first_map(
        &self,
        server: usize,
        limits: &BTreeMap<String, Limit>,
        teams: &BTreeMap<String, u64>,
    ) -> Result<Map, ChangeError> {
        let pool_id =
            self.file.get(server).map_or(0, |address| (self.dial)(server, address).pool_id);
        Map::first(pool_id, (self.file, self.added), limits, teams).map_err(ChangeError::Refused)
    }

    /// Fails if wardens that have no pool may have forgotten one. No force allows a second pool beside the first.
    async fn expect_no_pool(&self, force: bool) -> Result<(), ChangeError> {
        let found = self.read().await;
        let obstacle = |(&server, copy): (&usize, &Result<bool, Fault>)| {
            let why = match copy {
                Ok(_) if !planted!("second-pool-beside-the-first") => FORGOTTEN.into(),
                Err(Fault::Unusable(Unusable::Version(7 | 11 | 12) | Unusable::Upgrading)) if !force && !planted!("pool-beside-an-old-pool") => {
                    "has a pool that awaits its upgrade; run `keelring upgrade`, which keeps the parcels".into()
                }
                Err(fault) if super::census::is_silence(fault) && !planted!("pool-beside-a-silent-server") => {
                    format!("may have a pool already, but {fault}. Start its node, or stop it for good and put \"\" for it in the pool file")
                }
                _ => return None,
            };
            Some(format!("server {server} ({}) {why}", found.addresses[server]))
        };
        match found.copies.iter().find_map(obstacle) {
            // Servers are formatted side by side, so another format may have begun the pool meanwhile.
            Some(why) if !self.ask(Request::Read).await?.has_servers() => {
                Err(ChangeError::Refused(why))
            }
            _ => Ok(()),
        }
    }

    /// Only a format that replaces another needs to ask the other servers.
    async fn node_to_format(
        &self,
        map: Map,
        server: usize,
        format: &Format,
    ) -> Result<(Census, Server), ChangeError> {
        expect_member(&map, server)?;
        if map.latest_format(server).is_none() {
            let known = Census::new(map.clone(), self.addresses(&map), []);
            let node = (self.dial)(server, &known.addresses[server]);
            return Ok((known, node));
        }
        let (known, troubles) =
            futures_util::future::join(self.read_beside(map), self.troubles()).await;
        expect_member(&known.map, server)?;
        if (troubles?.ahead.contains(&server)
            || known.map.revision() > self.decided().await?.revision())
            && !planted!("format-destroys-a-server-ahead")
        {
            let why = "a server knows of decisions that the wardens' disks have lost; run `keelring recover` first";
            return Err(ChangeError::Refused(why.into()));
        }
        // The earlier region may still exist, and be served again.
        if known.copies[&server].is_err() {
            known.expect_half(server, "format")?;
        }
        // The pool file may lead to a spare node, while the server is running where it has joined.
        let route = &known.addresses[server];
        let node = (self.dial)(server, route);
        if let Err(Fault::Unusable(_)) = known.copies[&server]
            && let Some(first) = known.map.first_address(server).filter(|at| at != route)
        {
            let refusal = |what: &str, otherwise: &str| {
                Err(ChangeError::Refused(format!(
                    "server {server} {what} at {first}, but the pool file has {route} for it. Correct \
                     the file. {otherwise}"
                )))
            };
            if let Ok(conn) = (self.dial)(server, first).open().await
                && known.map.admit(&conn).is_ok()
            {
                let how =
                    "To replace that machine, use `keelring server add`, `drain` and `remove`";
                return refusal("is running", how);
            }
            // It may be paused, or have moved, unless the route leads to its own machine and region.
            if !format.force {
                let survey = RegionSurvey::of(&node).await.map_err(|it| known.blame(server, it))?;
                let place = known.map.latest_format(server).map(|latest| latest.place);
                if place != Some(survey.hello().place) {
                    return refusal("may still have its pages", "If they are lost, add --force");
                }
            }
        }
        Ok((known, node))
    }
}

/// Stamps a node, if it is still the run that said `hello` and still has this format.
pub(super) async fn stamp_run(
    node: &Server,
    hello: ServerHello,
    format_id: Option<u64>,
    map: &Map,
) -> Result<(), Fault> {
    let conn = node.open().await?;
    let is_same_run = conn.session.server_hello().incarnation == hello.incarnation
        || planted!("format-stamps-a-later-run");
    if is_same_run && Some(conn.layout.format_id) == format_id {
        map::stamp(&conn, map).await?;
    }
    Ok(())
}
