//! Founding a pool, which a format does if no server can be used.
//!
//! The settings are then gone, and the new settings start from the pool file. A client, a warden or
//! a stray region may still have the old ones, and no clock can say which are later. So each
//! founding draws an id, which every header carries, and settings merge only within one founding.
//!
//! Servers are formatted side by side, so their founders must agree on that id. They do so by a CAS
//! of the *founding word* on the first node that answers. The word is cleared once a server has the
//! settings, so that the next founding draws another id.

use futures_util::future::join_all;
use keelring_verbs::{Session, WorkList};

use super::format::RegionSurvey;
use super::operator::{ChangeError, Operator, PoolSettings};
use crate::base::timing::{TICK, with_drift};
use crate::layout::{FORMAT_WORD, Layout};
use crate::{Fault, Server, Unusable};

/// The id that founders have agreed on, and the node whose founding word has it.
pub(super) struct Agreement {
    node: Server,
    founding: u64,
}

impl Agreement {
    /// Clears the word. A crash before this leaves it to the next format of that node.
    pub async fn close(self) {
        if let Ok(session) = self.node.fabric.connect().await {
            _ = cas_founding(&*session, self.founding, 0).await;
        }
    }
}

impl PoolSettings {
    /// Whether a format would found the pool. A server whose copy is corrupt or empty may have
    /// holders, so its founding goes on.
    pub(super) fn is_lost(&self) -> bool {
        self.copies.values().all(Result::is_err)
    }

    /// Fails if a format of `own` would rest on the pool file, while another server is silent. That
    /// server may belong to a pool whose list differs from the file's. It may also have holders,
    /// whom a new founding would cut off from the other servers, so no force allows that. A node
    /// that refuses us says as little about its region as one that is silent.
    pub(super) fn expect_answers(&self, own: usize, force: bool) -> Result<(), ChangeError> {
        let is_silent = |copy: &Result<_, _>| matches!(copy, Err(Fault::Unreachable(_)));
        let must_answer = self.is_lost() || !self.is_founded && !force;
        match self.copies.iter().find(|(other, copy)| **other != own && is_silent(copy)) {
            Some((other, _)) if must_answer => Err(ChangeError::Refused(format!(
                "no server that answers has the pool's settings, and server {other} ({}) does not \
                 answer; start its node, or stop it for good and put \"\" for it in the pool file",
                self.addresses[*other]
            ))),
            _ if self.is_lost() => self.expect_admission(own),
            _ => Ok(()),
        }
    }

    fn expect_admission(&self, own: usize) -> Result<(), ChangeError> {
        let refusal = |server: &usize| match self.copies.get(server)? {
            Err(Fault::Unusable(Unusable::Refused(why))) => Some((*server, why)),
            _ => None,
        };
        // If `own` refuses us too, its format fails with the plainer error.
        match self.copies.keys().find_map(refusal).filter(|_| refusal(&own).is_none()) {
            Some((other, why)) => Err(ChangeError::Refused(format!(
                "server {other} ({}) may still have the pool's settings, but {why}",
                self.addresses[other]
            ))),
            None => Ok(()),
        }
    }
}

impl Operator<'_> {
    /// Reads the settings with which to format the server `own`. If they are lost, they get the id
    /// of a new founding.
    pub(super) async fn read_or_found(
        &self,
        own: usize,
    ) -> Result<(PoolSettings, Option<Agreement>), ChangeError> {
        loop {
            let known = self.read().await;
            if !known.is_lost() || !known.is_member(own) {
                return Ok((known, None));
            }
            known.expect_answers(own, true)?;
            let Some(agreement) = self.agree(&known, own).await? else { continue };
            // The word is cleared only once some server has the settings, so we look again.
            let mut known = self.read().await;
            if known.is_lost() {
                known.settings.founding = agreement.founding;
            }
            return Ok((known, Some(agreement)));
        }
    }

    /// Joins the founding that is under way, or begins one. Gives nothing if a running format may
    /// have the settings after all.
    async fn agree(
        &self,
        known: &PoolSettings,
        own: usize,
    ) -> Result<Option<Agreement>, ChangeError> {
        let admits_us = |copy: &Result<_, _>| {
            !matches!(copy, Err(Fault::Unreachable(_) | Fault::Unusable(Unusable::Refused(_))))
        };
        let first = known.copies.iter().find(|(_, copy)| admits_us(copy)).map_or(own, |it| *it.0);
        let dial = |server: usize| (self.dial)(server, &known.addresses[server]);
        let node = dial(first);
        let cas = async |to| {
            let found = async { cas_founding(&*node.fabric.connect().await?, 0, to).await }.await;
            found.map_err(|fault| known.blame(first, fault))
        };
        let is_unfinished = |other: &usize| {
            let fault = known.copies[other].as_ref().err();
            *other != own
                && matches!(
                    fault,
                    Some(Fault::Unusable(Unusable::Unfinished | Unusable::Reformatted))
                )
        };
        let unfinished = Vec::from_iter(known.copies.keys().copied().filter(is_unfinished));
        if !unfinished.is_empty() && cas(0).await? == 0 {
            let watch = async |other| {
                is_being_formatted(&dial(other)).await.map_err(|fault| known.blame(other, fault))
            };
            for is_running in join_all(unfinished.into_iter().map(watch)).await {
                if is_running? {
                    return Ok(None);
                }
            }
        }
        // Found 1. A crash from here on leaves an id, which the next founder uses.
        let drawn = 1 + node.runtime.random(u64::MAX);
        let found = cas(drawn).await?;
        Ok(Some(Agreement { node, founding: if found == 0 { drawn } else { found } }))
    }
}

/// Whether the format word of a region with an unfinished format moves within a lease, or shows that
/// the format has ended. Its formatter may have read the settings from that very region.
async fn is_being_formatted(node: &Server) -> Result<bool, Fault> {
    let survey = match RegionSurvey::of(node).await {
        Err(Fault::Unusable(Unusable::Contested)) => return Ok(true),
        outcome => outcome?,
    };
    let (Ok(header), true) = (&survey.header, survey.word.is_claim()) else {
        return Ok(survey.open(node).is_ok());
    };
    let (session, runtime) = (survey.session(), &node.runtime);
    let until = runtime.now() + with_drift(header.geometry.lease);
    while runtime.now() < until {
        runtime.sleep_until(runtime.now() + TICK).await;
        let mut work = WorkList::labelled("format.found");
        let read = work.read_word(FORMAT_WORD);
        if session.post(work).await?.word(read) != survey.word.0 {
            return Ok(true);
        }
        session.ack(session.token());
    }
    Ok(false)
}

/// A CAS of a node's founding word. Gives what the word was. A region that is too small to have
/// the word is too small to be formatted.
pub(super) async fn cas_founding(session: &dyn Session, from: u64, to: u64) -> Result<u64, Fault> {
    if session.server_hello().region_len < Layout::FOUNDING_WORD + 8 {
        return Ok(0);
    }
    let mut work = WorkList::labelled("format.found");
    let found = work.cas(Layout::FOUNDING_WORD, from, to);
    Ok(session.post(work).await?.word(found))
}
