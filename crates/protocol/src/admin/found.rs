//! Founding a pool, which a format does if no server can be used.
//!
//! No warden can be found then, so the pool gets a fixed map from the pool file. A client or a stray
//! region may still have an earlier map, and no clock can say which is later. So each founding draws
//! an id, which every header carries. Wardens that have outlived the old pool take the new regions over.
//!
//! Servers are formatted side by side, so their founders must agree on that id. Each of them puts it
//! into the *founding word* of every node, so the agreement outlasts the loss of any node's memory.
//! A node's word is cleared once that node has the map, so that the next founding draws another id.
//!
//! | Who meets another founding | What it does |
//! |---|---|
//! | A client | It refuses the region while it has a seat anywhere, or a session with a server that has caught up. Otherwise it forgets its map, and follows. A server of its pool file that the map has never heard of counts as a silent member, until it answers that it is blank, removed or of the same founding. If the file has an added server, and the founding has had only other machines under that number, the client lists and closes no group, and calls no parcel of that number gone. |
//! | A warden | It forgets its map and follows, once no server has shown its own founding for 2 s. |
//! | A command | It believes a founding that has a lending server which has caught up, or else the founding of most servers. Among equals, it believes the one that has heard of more of the servers that answer. |
//!
//! A region ends a lease at once only on proof. Its header must name the seat's own format, a later format of the
//! same founding, or another founding on the same machine and path. Any other region gets four leases.

use futures_util::future::{join_all, try_join_all};
use keelring_verbs::{Session, WorkList};

use super::census::Census;
use super::error::ChangeError;
use super::format::RegionSurvey;
use super::operator::Operator;
use crate::base::timing::{LEASE, TICK, with_drift};
use crate::council::Unanswered;
use crate::layout::{FORMAT_WORD, Layout};
use crate::map::Map;
use crate::{Fault, Server, Unusable};

/// The id that founders have agreed on.
pub(super) struct Agreement {
    founding: u64,
    /// The run of the founder's own node that has the id. A later run may have lost it.
    pub incarnation: u64,
}

impl Census {
    /// Fails if a format of `own` would rest on the pool file, while another server is silent. That
    /// server may belong to a pool whose list differs from the file's. It may also have holders,
    /// whom a new founding would cut off from the other servers, so no force allows that. A node
    /// that refuses us says as little about its region as one that is silent.
    pub(super) fn expect_answers(&self, own: usize, force: bool) -> Result<(), ChangeError> {
        if !self.map.is_fixed() {
            return Ok(());
        }
        self.expect_no_old_pool(force)?;
        let is_silent = |copy: &Result<_, _>| matches!(copy, Err(Fault::Unreachable(_)));
        let must_answer = self.is_lost() && !crate::planted!("founding-beside-a-silent-server")
            || !self.is_founded && !force;
        match self.copies.iter().find(|(other, copy)| **other != own && is_silent(copy)) {
            Some((other, _)) if must_answer => Err(ChangeError::Refused(format!(
                "no server that answers has the pool's map, and server {other} ({}) does not \
                 answer; start its node, or stop it for good and put \"\" for it in the pool file",
                self.addresses[*other]
            ))),
            _ if self.is_lost() => self.expect_admission(own),
            _ => Ok(()),
        }
    }

    /// Fails if a format would found a pool beside one that awaits its upgrade. We cannot read that one's
    /// map, but it is not lost, and the wardens would prefer the empty pool.
    fn expect_no_old_pool(&self, force: bool) -> Result<(), ChangeError> {
        use Unusable::{Upgrading, Version};
        let mut copies = self.copies.iter();
        match copies.find(|(_, it)| matches!(it, Err(Fault::Unusable(Version(7 | 11) | Upgrading))))
        {
            Some((old, _))
                if self.is_lost() && !force && !crate::planted!("founding-beside-an-old-pool") =>
            {
                Err(ChangeError::Refused(format!(
                    "server {old} ({}) has a pool that awaits its upgrade; run `keelring upgrade`, \
                     which keeps the parcels, and add blank servers afterwards",
                    self.addresses[*old]
                )))
            }
            _ => Ok(()),
        }
    }

    fn is_unfinished(&self, server: usize) -> bool {
        use Unusable::{Reformatted, Unfinished};
        matches!(self.copies[&server], Err(Fault::Unusable(Unfinished | Reformatted)))
    }

    fn expect_admission(&self, own: usize) -> Result<(), ChangeError> {
        let refusal = |server: &usize| match self.copies.get(server)? {
            Err(Fault::Unusable(Unusable::Refused(why))) => Some((*server, why)),
            _ => None,
        };
        // If `own` refuses us too, its format fails with the plainer error.
        match self.copies.keys().find_map(refusal).filter(|_| refusal(&own).is_none()) {
            Some((other, why)) => Err(ChangeError::Refused(format!(
                "server {other} ({}) may still have the pool's map, but {why}",
                self.addresses[other]
            ))),
            None => Ok(()),
        }
    }
}

impl Operator<'_> {
    /// Checks a plain format of a pool that may have been founded before.
    ///
    /// # Errors
    ///
    /// Fails if that format would begin another founding. The pool may live on servers that the pool file lacks.
    pub async fn expect_no_founding(&self) -> Result<(), ChangeError> {
        let known = self.read_for_format(false).await?;
        // Whoever has begun a format had a proof or an order.
        let is_begun = known.copies.keys().any(|&server| known.is_unfinished(server));
        let would_found = known.is_lost() && known.map.is_fixed() && !is_begun;
        if !would_found || crate::planted!("outdated-file-founds-a-pool") {
            return Ok(());
        }
        known.expect_no_old_pool(false)?;
        Err(ChangeError::Refused(
            "no server of this pool file has the pool, and the file is not new, or is a copy, so the pool \
             may live on servers that were added since. Use the latest pool file, or start the \
             wardens. If the pool is new, or this file lists every server, add --new"
                .into(),
        ))
    }

    /// Reads the map with which to format. That is the wardens', unless the pool has had none.
    pub(super) async fn read_for_format(&self, force: bool) -> Result<Census, ChangeError> {
        let known = self.read().await;
        // Wardens refuse a pool that was founded on other paths. A forced format gives it to them.
        if known.map.is_fixed() && !(force && self.wardens.have_a_leader().await) {
            return Ok(known);
        }
        match self.decided().await {
            Ok(map) if map == known.map => Ok(known),
            Ok(map) => Ok(self.read_beside(map).await),
            // Only a removed server has that map, and cannot say who has had its number since.
            Err(ChangeError::Wardens(Unanswered::NoWarden)) if known.is_lost() => {
                let mut map = Map::default();
                map.found(&known.addresses, &known.map.added());
                Ok(Census { map, is_founded: false, ..known })
            }
            Err(error) => Err(error),
        }
    }

    /// The same for the server `own`. If the map is lost, it gets the id of a new founding.
    pub(super) async fn read_or_found(
        &self,
        own: usize,
        force: bool,
    ) -> Result<(Census, Option<Agreement>), ChangeError> {
        loop {
            let known = self.read_for_format(force).await?;
            if !known.is_lost() || !known.map.is_fixed() || !known.map.lists(own) {
                return Ok((known, None));
            }
            known.expect_no_old_pool(force)?;
            known.expect_answers(own, true)?;
            let Some(agreement) = self.agree(&known, own).await? else { continue };
            // A word is cleared only once its server has the map, so we look again.
            let mut known = self.read_for_format(force).await?;
            if !known.is_lost() || !known.map.is_fixed() {
                return Ok((known, None));
            }
            known.map.founding =
                if crate::planted!("foundings-look-alike") { 1 } else { agreement.founding };
            return Ok((known, Some(agreement)));
        }
    }

    /// Joins the founding that is under way, or begins one. Gives nothing if a running format may
    /// have the map after all.
    async fn agree(&self, known: &Census, own: usize) -> Result<Option<Agreement>, ChangeError> {
        let dial = |server: usize| (self.dial)(server, &known.addresses[server]);
        let fault_of = |server: usize| known.copies[&server].as_ref().err();
        let is_unfinished = |server| known.is_unfinished(server);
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
            if is_running? && !crate::planted!("founding-beside-a-format") {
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
            for at in 0..if crate::planted!("founders-ask-one-node") { 1 } else { sessions.len() } {
                let found = cas(at, 0, founding).await?;
                founding = if found == 0 || crate::planted!("founders-disagree") {
                    founding
                } else {
                    found
                };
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

    /// Clears the founding words of the servers that have the map. A crash before this leaves
    /// that to the next format.
    pub(super) async fn close_founding(&self, known: &Census) {
        let clear = async |server: usize| {
            let conn = (self.dial)(server, &known.addresses[server]).open().await?;
            clear_founding(&*conn.session).await
        };
        let usable = known.copies.iter().filter(|(_, copy)| copy.is_ok());
        join_all(usable.map(|(&server, _)| clear(server))).await;
    }
}

/// Clears the founding word of a node that has the map.
pub(super) async fn clear_founding(session: &dyn Session) -> Result<(), Fault> {
    match cas_founding(session, 0, 0).await? {
        0 => Ok(()),
        word => cas_founding(session, word, 0).await.map(drop),
    }
}

/// Whether the format word of a region with an unfinished format moves within a lease, or shows that
/// the format has ended. Its formatter may have read the map from that very region.
async fn is_being_formatted(node: &Server) -> Result<bool, Fault> {
    let survey = match RegionSurvey::of(node).await {
        Err(Fault::Unusable(Unusable::Contested)) => return Ok(true),
        outcome => outcome?,
    };
    if survey.header.is_err() || !survey.word.is_claim() {
        return Ok(survey.open(node).is_ok());
    }
    let (session, runtime) = (&survey.session, &node.runtime);
    let until = runtime.now() + with_drift(LEASE);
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
