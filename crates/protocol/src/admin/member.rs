//! Formatting a server that is in the pool, or that founds one.

use std::collections::BTreeMap;

use keelring_verbs::ServerHello;

use super::census::Census;
use super::error::ChangeError;
use super::format::{Format, RegionSurvey};
use super::found::clear_founding;
use super::operator::{Operator, expect_member};
use crate::map::{self, Command, FormatRecord, Limit, Map, Revision};
use crate::{Fault, Server, Unusable, planted};

impl Operator<'_> {
    /// Says whether [`format`](Self::format) would refuse, and changes nothing.
    ///
    /// # Errors
    ///
    /// Fails as `format` would.
    pub async fn check_format(&self, server: usize, format: &Format) -> Result<(), ChangeError> {
        let known = self.read_for_format(format.force).await?;
        let node = self.node_to_format(&known, server, format).await?;
        let check = async { RegionSurvey::of(&node).await?.check(&node, format, &known.map).await };
        check.await.map(drop).map_err(|fault| known.blame(server, fault))
    }

    /// Makes every page of a server free, and records that its earlier formats are replaced. If no
    /// server can be used, this founds the pool, with the pool file's servers and with these `limits`.
    ///
    /// # Errors
    ///
    /// Fails if there is no such server, if somebody else is formatting it, or if the pool has had
    /// wardens and they do not answer. Unless forced, it also fails if the server is in use or holds
    /// something else. It founds no pool while another server is silent, and replaces no region while
    /// more than half of the others are.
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
        let (mut known, agreement) = self.read_or_found(server, format.force).await?;
        let node = self.node_to_format(&known, server, format).await?;
        if !known.is_founded {
            known.map.found_teams(teams).map_err(ChangeError::Refused)?;
            known.map.found_limits(limits).map_err(ChangeError::Refused)?;
        }
        let (is_fixed, replaces) = (known.map.is_fixed(), known.map.latest_format_id(server));
        // The server must not lend while the others would still vouch for an earlier region. Only
        // a region that has caught up is known to leave none behind.
        let leaves_none = !known.is_founded || known.caught_up.contains(&server);
        let must_tell_first =
            !leaves_none && replaces.is_some() && !planted!("format-lends-before-it-tells");
        // A map from nodes that have not caught up must not make this server a witness.
        let is_current = leaves_none || !is_fixed || known.knows_all_about(server);
        let lends = is_fixed && is_current && !must_tell_first;
        let formatting = async {
            let survey = RegionSurvey::of(&node).await?;
            if agreement.is_some_and(|it| it.incarnation != survey.hello().incarnation) {
                return Err(Fault::Unreachable("its node has just restarted".into()));
            } else if known.copies[&server].is_ok() && survey.open(&node).is_ok() {
                // The founder may have died before it cleared the word.
                clear_founding(&*survey.session).await?;
            }
            let least = Revision(if is_fixed { self.clock } else { 0 });
            let header = survey.format(&node, format, &known.map, least, lends).await?;
            Ok((FormatRecord::new(&header, survey.hello()), survey.hello()))
        };
        let (record, hello) = formatting.await.map_err(|fault| known.blame(server, fault))?;

        // A crash here leaves a format that nobody else knows of. The leader records it, if it lies
        // where the last one did. Under a fixed map, the client that stamps the node tells the others.
        let (id, geometry, lifetime) = (record.id, format.geometry, hello.lifetime);
        let mut now = known;
        if is_fixed {
            now.map.record_fixed_format(server, record.clone());
            now = self.spread(now.map).await;
            self.close_founding(&now).await;
        }
        if !now.map.is_fixed() {
            // Wardens may have adopted the pool meanwhile, or have come back to it.
            let replaces = if is_fixed { now.map.latest_format_id(server) } else { replaces };
            now = self
                .change(Command::Formatted { server, replaces, format: record, geometry, lifetime })
                .await?;
        }
        if let Some(Err(Fault::Unusable(Unusable::Replaced | Unusable::OtherFounding))) =
            now.copies.get(&server)
        {
            now.expect_usable(server)?;
        }
        if must_tell_first {
            now.expect_half(server, "format")?;
        }
        if is_current && !lends {
            // If this fails, the leader or the first client stamps the node.
            _ = stamp_run(&node, hello, id, &now.map).await;
        }
        Ok(now)
    }

    async fn node_to_format(
        &self,
        known: &Census,
        server: usize,
        format: &Format,
    ) -> Result<Server, ChangeError> {
        expect_member(&known.map, server)?;
        known.expect_answers(server, format.force)?;
        if known.replaces_a_region(server) {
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
            // Servers that were formatted side by side may not have heard of each other's formats.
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
    format_id: u64,
    map: &Map,
) -> Result<(), Fault> {
    let conn = node.open().await?;
    let is_same_run = conn.session.server_hello().incarnation == hello.incarnation
        || planted!("format-stamps-a-later-run");
    if is_same_run && conn.layout.format_id == format_id {
        map::stamp(&conn, map).await?;
    }
    Ok(())
}

impl Census {
    /// Whether a format of this server may leave its earlier region behind, to be served again.
    fn replaces_a_region(&self, server: usize) -> bool {
        self.is_founded && self.copies[&server].is_err()
    }
}
