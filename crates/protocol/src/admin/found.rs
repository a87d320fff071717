//! Founding a pool, which a format does if no server can be used.
//!
//! The settings are then gone, and the new settings start from the pool file. A client, a warden or
//! a stray region may still have the old ones, and no clock can say which are later. So each
//! founding draws an id, which every header carries, and settings merge only within one founding.
//!
//! Servers are formatted side by side, so their founders must agree on that id. Each of them puts it
//! into the *founding word* of every node, so the agreement outlasts the loss of any node's memory.
//! A node's word is cleared once that node has the settings, so that the next founding draws another id.

use futures_util::future::{join_all, try_join_all};
use keelring_verbs::{Session, WorkList};

use super::format::RegionSurvey;
use super::operator::{ChangeError, Operator, PoolSettings};
use crate::base::timing::{TICK, with_drift};
use crate::layout::{FORMAT_WORD, Layout};
use crate::{Fault, Server, Unusable};

/// The id that founders have agreed on.
pub(super) struct Agreement {
    founding: u64,
    /// The run of the founder's own node that has the id. A later run may have lost it.
    pub incarnation: u64,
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
            // A word is cleared only once its server has the settings, so we look again.
            let mut known = self.read().await;
            if !known.is_lost() {
                return Ok((known, None));
            }
            known.settings.founding = agreement.founding;
            known.settings.forget_removed();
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
        let dial = |server: usize| (self.dial)(server, &known.addresses[server]);
        let fault_of = |server: usize| known.copies[&server].as_ref().err();
        let is_unfinished = |server: usize| {
            use Unusable::{Reformatted, Unfinished};
            matches!(fault_of(server), Some(Fault::Unusable(Unfinished | Reformatted)))
        };
        let servers = || known.copies.keys().copied();
        let watch = async |other: usize| {
            let node = dial(other);
            let is_running = async {
                let word = cas_founding(&*node.fabric.connect().await?, 0, 0).await?;
                Ok(word == 0 && is_being_formatted(&node).await?)
            };
            is_running.await.map_err(|fault| known.blame(other, fault))
        };
        let unfinished = servers().filter(|&other| other != own && is_unfinished(other));
        for is_running in join_all(unfinished.map(watch)).await {
            if is_running? {
                return Ok(None);
            }
        }

        // Another region may be somebody else's, so it is left alone unless it is the first.
        let is_blank = |server| matches!(fault_of(server), Some(Fault::Unusable(Unusable::Blank)));
        let first = servers().find(|&server| {
            !matches!(
                fault_of(server),
                Some(Fault::Unreachable(_) | Fault::Unusable(Unusable::Refused(_)))
            )
        });
        let voters = servers()
            .filter(|&at| at == own || Some(at) == first || is_blank(at) || is_unfinished(at));
        // All sessions begin before the first CAS, so no id reaches a node that was wiped since.
        let connect = async |server: usize| match dial(server).fabric.connect().await {
            Ok(session) => Ok((server, session)),
            Err(error) => Err(known.blame(server, error.into())),
        };
        let sessions = try_join_all(voters.map(connect)).await?;
        let cas = async |at: usize, from, to| {
            let (server, session) = &sessions[at];
            cas_founding(&**session, from, to).await.map_err(|fault| known.blame(*server, fault))
        };

        // Found 1. A crash from here on leaves an id, which the next founder uses.
        let mut founding = 1 + dial(own).runtime.random(u64::MAX);
        loop {
            let mut words = Vec::new();
            for at in 0..sessions.len() {
                let found = cas(at, 0, founding).await?;
                founding = if found == 0 { founding } else { found };
                words.push(founding);
            }
            if words.iter().all(|&word| word == founding) {
                break;
            }
            // An earlier node had lost the id that a later one has, and a founder may rely on that id.
            for (at, word) in words.into_iter().enumerate() {
                cas(at, word, founding).await?;
            }
        }
        let (_, session) = sessions.iter().find(|it| it.0 == own).expect("our node is asked");
        Ok(Some(Agreement { founding, incarnation: session.server_hello().incarnation }))
    }

    /// Clears the founding words of the servers that have the settings. A crash before this leaves
    /// that to the next format.
    pub(super) async fn close_founding(&self, known: &PoolSettings) {
        let clear = async |server: usize| {
            let conn = (self.dial)(server, &known.addresses[server]).open().await?;
            clear_founding(&*conn.session).await
        };
        let usable = known.copies.iter().filter(|(_, copy)| copy.is_ok());
        join_all(usable.map(|(&server, _)| clear(server))).await;
    }
}

/// Clears the founding word of a node that has the settings.
pub(super) async fn clear_founding(session: &dyn Session) -> Result<(), Fault> {
    match cas_founding(session, 0, 0).await? {
        0 => Ok(()),
        word => cas_founding(session, word, 0).await.map(drop),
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
async fn cas_founding(session: &dyn Session, from: u64, to: u64) -> Result<u64, Fault> {
    if session.server_hello().region_len < Layout::FOUNDING_WORD + 8 {
        return Ok(0);
    }
    let mut work = WorkList::labelled("format.found");
    let found = work.cas(Layout::FOUNDING_WORD, from, to);
    Ok(session.post(work).await?.word(found))
}
