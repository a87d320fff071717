//! Formatting members of the pool. The first format has the wardens begin the pool.
//!
//! One command may format every server. So whatever concerns the whole pool happens once, before and after the
//! regions are written, and the work on one region needs no session with another server.

use std::collections::BTreeMap;
use std::rc::Rc;

use futures_util::{StreamExt, stream};
use keelring_verbs::ServerHello;

use super::census::Census;
use super::error::ChangeError;
use super::format::{Format, RegionSurvey};
use super::operator::{Operator, expect_member};
use crate::base::turns::Turns;
use crate::map::{self, Command, Limit, Map, Request};
use crate::{Fault, Server, Unusable, planted};

const FORGOTTEN: &str = "has a pool that the wardens do not know; run `keelring recover`";

/// How many servers are stamped and greeted at once. Each takes a session and a connection to the leader.
const FINISHES_AT_ONCE: usize = 32;

/// How the pool stood before some of its servers were formatted.
#[derive(Debug)]
pub struct Outset {
    /// The servers have been asked only if a format is to replace another.
    known: Census,
    /// The servers that may know of decisions which the wardens have lost.
    ahead: Vec<usize>,
    /// Whether the wardens have no pool, so that the map is only the pool file's.
    is_first: bool,
}

impl Outset {
    /// Whether any format is to replace another, and so may have to wait for that one's clients to stop.
    pub fn replaces_any(&self) -> bool {
        !self.known.copies.is_empty()
    }
}

/// A region that has its new format, and that the wardens have recorded.
#[derive(Debug)]
pub struct Written {
    server: usize,
    hello: ServerHello,
    format_id: Option<u64>,
    lends: bool,
}

impl Operator<'_> {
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
        let outset = self.begin_formats(&[(server, *format)], limits, &BTreeMap::new()).await?;
        let (written, map) = self.write_format(&outset, server, format, None).await?;
        let (now, mut outcomes) = self.finish_formats(outset, map, &[written]).await;
        outcomes.remove(0).map(|()| now)
    }

    /// Finds what [`check_format`](Self::check_format) needs to know of the pool, and changes nothing.
    pub async fn begin_checks(&self, formats: &[(usize, Format)]) -> Result<Outset, ChangeError> {
        let map = self.ask(Request::Read).await?;
        if map.has_servers() {
            return self.outset(map, formats).await;
        }
        self.expect_current_wardens().await?;
        let first = self.first_map(formats, &[].into(), &[].into()).await?;
        Ok(Outset { is_first: true, ..self.outset(first, formats).await? })
    }

    /// Says whether a format would be refused, and changes nothing.
    pub async fn check_format(
        &self,
        outset: &Outset,
        server: usize,
        format: &Format,
    ) -> Result<(), ChangeError> {
        let (known, node) = (&outset.known, self.node_to_format(outset, server, format).await?);
        let check = async { RegionSurvey::of(&node).await?.check(&node, format, &known.map).await };
        check.await.map(drop).map_err(|fault| match fault {
            // That fault's own advice would destroy a region that the wardens have merely forgotten.
            Fault::Unusable(Unusable::OtherHistory) if outset.is_first => ChangeError::Refused(
                format!("server {server} ({}) {FORGOTTEN}", known.addresses[server]),
            ),
            _ => known.blame(server, fault),
        })
    }

    /// The first step of these formats. If the wardens have no pool, they begin one.
    pub async fn begin_formats(
        &self,
        formats: &[(usize, Format)],
        limits: &BTreeMap<String, Limit>,
        teams: &BTreeMap<String, u64>,
    ) -> Result<Outset, ChangeError> {
        let mut map = self.ask(Request::Read).await?;
        if !map.has_servers() {
            self.expect_current_wardens().await?;
            let first = self.first_map(formats, limits, teams).await?;
            map = self.ask(Request::Create(Box::new(first))).await?;
        }
        self.outset(map, formats).await
    }

    /// The second step, for one of the servers. It gives a map that has the new format. A crash after this leaves a
    /// region that the leader stamps.
    pub async fn write_format(
        &self,
        outset: &Outset,
        server: usize,
        format: &Format,
        writers: Option<Rc<Turns>>,
    ) -> Result<(Written, Map), ChangeError> {
        let (known, node) = (&outset.known, self.node_to_format(outset, server, format).await?);
        let (blame, replaces) =
            (|fault| known.blame(server, fault), known.map.latest_format_id(server));
        // The server must not lend while the others would still vouch for an earlier region.
        let lends = replaces.is_none() || planted!("format-lends-before-it-tells");

        let survey = RegionSurvey { writers, ..RegionSurvey::of(&node).await.map_err(blame)? };
        // The leader may have formatted the region since we read the map. It would then refuse to record our format.
        let is_later =
            survey.open(&node).is_ok_and(|it| known.map.admit(&it) == Err(Unusable::Forgotten));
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
        Ok((Written { server, hello, format_id: map.latest_format_id(server), lends }, map))
    }

    /// The last step, with the latest of the maps that the second has given. It has an outcome for each region.
    pub async fn finish_formats(
        &self,
        Outset { known, .. }: Outset,
        map: Map,
        written: &[Written],
    ) -> (Census, Vec<Result<(), ChangeError>>) {
        let now = match written.iter().all(|it| it.lends) {
            true => Census { map, ..known.clone() },
            false => self.spread(map).await,
        };
        let finish = async |&Written { server, hello, format_id, lends }: &Written| {
            if !lends {
                if known.copies[&server].is_err() {
                    now.expect_half(server, "format")?;
                }
                // If this fails, the leader or the first client stamps the node.
                let node = (self.dial)(server, &known.addresses[server]);
                _ = stamp_run(&node, hello, format_id, &now.map).await;
            }
            self.greet(server).await;
            Ok(())
        };
        let outcomes = stream::iter(written).map(finish).buffered(FINISHES_AT_ONCE).collect().await;
        (now, outcomes)
    }

    /// Gives the leader a moment to leave its first mark on a new region. A cold start counts no server that lacks one.
    pub(super) async fn greet(&self, server: usize) {
        _ = self.call::<()>(&Request::Greet(server)).await;
    }

    /// The map with which wardens that have no pool may begin one.
    async fn first_map(
        &self,
        formats: &[(usize, Format)],
        limits: &BTreeMap<String, Limit>,
        teams: &BTreeMap<String, u64>,
    ) -> Result<Map, ChangeError> {
        let any = super::census::members(self.file).next();
        let pool_id = any.map_or(0, |(server, address)| (self.dial)(server, &address).pool_id);
        let first = Map::first(pool_id, (self.file, self.added), limits, teams);
        let first = first.map_err(ChangeError::Refused)?;
        formats.iter().try_for_each(|&(server, _)| expect_member(&first, server))?;
        self.expect_no_pool(formats.iter().all(|(_, format)| format.force)).await.map(|()| first)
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
            // Another format may have begun the pool meanwhile.
            Some(why) if !self.ask(Request::Read).await?.has_servers() => {
                Err(ChangeError::Refused(why))
            }
            _ => Ok(()),
        }
    }

    /// Only a format that replaces another needs to ask the other servers.
    async fn outset(&self, map: Map, formats: &[(usize, Format)]) -> Result<Outset, ChangeError> {
        formats.iter().try_for_each(|&(server, _)| expect_member(&map, server))?;
        if formats.iter().all(|&(server, _)| map.latest_format(server).is_none()) {
            let known = Census::new(map.clone(), self.addresses(&map), []);
            return Ok(Outset { known, ahead: Vec::new(), is_first: false });
        }
        let (known, troubles) =
            futures_util::future::join(self.read_beside(map), self.troubles()).await;
        let mut ahead = troubles?.ahead;
        if known.map.revision() > self.decided().await?.revision() {
            ahead = known.map.members().collect();
        }
        Ok(Outset { known, ahead, is_first: false })
    }

    async fn node_to_format(
        &self,
        Outset { known, ahead, .. }: &Outset,
        server: usize,
        format: &Format,
    ) -> Result<Server, ChangeError> {
        expect_member(&known.map, server)?;
        let route = &known.addresses[server];
        let node = (self.dial)(server, route);
        if ahead.contains(&server) && !planted!("format-destroys-a-server-ahead") {
            let why = "a server knows of decisions that the wardens' disks have lost; run `keelring recover` first";
            return Err(ChangeError::Refused(why.into()));
        } else if known.map.latest_format(server).is_none() {
            return Ok(node);
        }
        // The earlier region may still exist, and be served again.
        if known.copies[&server].is_err() {
            known.expect_half(server, "format")?;
        }
        // The pool file may lead to a spare node, while the server is running where it has joined.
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
        Ok(node)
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
