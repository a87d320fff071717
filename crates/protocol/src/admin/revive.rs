//! Bringing a server back without an operator, after its node has restarted or its machine has rebooted.
//!
//! A blank region proves nothing, because the node may have been started on the wrong path while
//! the right memory still holds clients' pages. A warden therefore formats a server only if the
//! memory of its latest format is certainly gone, and the server is certainly still in the pool.

use futures_util::future::join_all;

use super::format::{Format, RegionSurvey};
use super::operator::{Operator, PoolSettings};
use crate::base::timing::{MISPLACED_LEASES, with_drift};
use crate::client::parcels::has_partial_group;
use crate::layout::Header;
use crate::settings::{self, Stored};
use crate::{Connection, Fault, Unusable};

/// What a warden has made of a server that cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Revival {
    /// The warden has formatted the server.
    #[error("its machine has rebooted, so it was formatted again")]
    Formatted,
    /// The region is not blank.
    #[error("its region is not blank")]
    NotBlank,
    /// Too few other servers can vouch for this one.
    #[error("too few servers that have caught up list it, so it waits for `keelring format`")]
    Unvouched,
    /// The node's machine or its region's path is not the one that was formatted.
    #[error("its node has another machine or another --region, so it waits for `keelring format`")]
    Moved,
    /// The memory that was formatted may still exist.
    #[error("its machine has not rebooted, so it waits for `keelring format`")]
    NotRebooted,
    /// The holders of its pages may not have been told yet.
    #[error("its machine has rebooted, and it will be formatted after four leases")]
    TooEarly,
}

impl Operator<'_> {
    /// Catches a restarted node up, on the proof that a client would need, and says whether the node
    /// has caught up. Otherwise a pool without clients would have no server that can vouch for another.
    ///
    /// # Errors
    ///
    /// Fails if the server cannot be used.
    pub async fn catch_up(&self, server: usize, address: &str) -> Result<bool, Fault> {
        let node = (self.dial)(server, address);
        let first = node.open().await?;
        first.read_counters().await?;
        if first.has_caught_up() {
            return Ok(true);
        }
        let mut known = self.read().await;
        let misses_format = |copy: &Stored| copy.settings.lacks_format_of(server, &known.settings);
        if known.copies.values().flatten().any(misses_format) {
            known = self.spread(known.settings).await;
        }
        let has_answered = |copy: &Result<Stored, _>| copy.as_ref().is_ok_and(|it| !it.is_corrupt);
        let is_proved = known.lists(server, address)
            && known.copies[&server].is_ok()
            && (known.has_witnesses_for(server) || known.copies.values().all(has_answered));
        // The first session may have lapsed while a silent server was asked.
        let conn = node.open().await?;
        let run_of = |conn: &Connection| conn.session.server_hello().incarnation;
        if !is_proved || run_of(&conn) != run_of(&first) {
            return Ok(false);
        }
        settings::catch_up(&conn, &known.settings).await.map(|_| true)
    }

    /// Formats a server as it was formatted last, if its machine has rebooted.
    ///
    /// # Errors
    ///
    /// Fails if the server does not answer, is too small, or is being formatted by somebody else.
    pub async fn revive(&self, server: usize, address: &str) -> Result<Revival, Fault> {
        let node = (self.dial)(server, address);
        // A warden that died in mid-format has left a claim on a region that was blank.
        let is_blank = |survey: &RegionSurvey| match survey.open(&node) {
            Err(Unusable::Unfinished) => survey.word.is_claim(),
            outcome => matches!(outcome, Err(Unusable::Blank)),
        };
        let first = RegionSurvey::of(&node).await?;
        if !is_blank(&first) {
            return Ok(Revival::NotBlank);
        }

        // The others are asked after this run of the node began, as a client would ask them.
        let known = self.read().await;
        let latest = known.settings.latest_format(server);
        let latest = latest.filter(|_| known.vouches_for(server, address));
        let Some((latest, Ok(header))) = latest.map(|it| (it, Header::decode(&it.header))) else {
            return Ok(Revival::Unvouched);
        };
        let (hello, geometry) = (first.hello(), header.geometry);
        if hello.place != latest.place {
            return Ok(Revival::Moved);
        } else if hello.boot == latest.boot {
            return Ok(Revival::NotRebooted);
        } else if hello.uptime < with_drift(MISPLACED_LEASES * geometry.lease) {
            return Ok(Revival::TooEarly);
        }

        let may_hide_groups = self.may_hide_groups(&known, Some(server)).await;
        // The first session may have lapsed while a silent server was asked.
        let mut survey = RegionSurvey::of(&node).await?;
        survey.may_hide_groups = may_hide_groups;
        if survey.hello().incarnation != hello.incarnation || !is_blank(&survey) {
            return Err(Unusable::Contested.into());
        }
        let format = Format { geometry, shuffle: None, force: false };
        let revision = known.settings.next_revision(self.clock);
        survey.format(&node, &format, &known.settings, revision, false).await?;

        // An operator may have removed the server meanwhile, so we ask again. A crash from here on
        // leaves a node that the first client catches up.
        let known = self.read().await;
        if known.vouches_for(server, address) {
            // A later run of the node may have missed a removal that these settings lack too.
            let conn = node.open().await?;
            if conn.session.server_hello().incarnation == hello.incarnation {
                settings::catch_up(&conn, &known.settings).await?;
            }
        }
        self.spread(known.settings).await;
        Ok(Revival::Formatted)
    }

    /// Whether a server that is about to be formatted may have had a group that another server lacks.
    /// Those two could then make a majority that knows nothing of that group. `None` is a new server,
    /// which may stand in for one that has lost a group.
    pub(super) async fn may_hide_groups(
        &self,
        known: &PoolSettings,
        server: Option<usize>,
    ) -> bool {
        let members = Vec::from_iter(known.copies.keys().copied().filter(|&at| Some(at) != server));
        // A server that cannot be used and is not blank makes the answer true below.
        let blank = Vec::from_iter(members.iter().copied().filter(|at| known.copies[at].is_err()));
        self.may_have_partial_group(known, server, (&members, &blank)).await
    }

    /// Whether any group may live. Every group is partial beside a blank server.
    pub(super) async fn may_have_groups(&self, known: &PoolSettings) -> bool {
        let members = Vec::from_iter(known.copies.keys().copied());
        self.may_have_partial_group(known, None, (&members, &members)).await
    }

    /// Asks each of `members` whether it [`has_partial_group`].
    async fn may_have_partial_group(
        &self,
        known: &PoolSettings,
        server: Option<usize>,
        (members, blank): (&[usize], &[usize]),
    ) -> bool {
        let has_one = async |&other: &usize| match &known.copies[&other] {
            Ok(_) => {
                let conn = (self.dial)(other, &known.addresses[other]).open().await?;
                has_partial_group(&conn, &known.settings, server, (members, blank)).await
            }
            Err(Fault::Unusable(Unusable::Blank | Unusable::Unfinished)) => Ok(false),
            Err(fault) => Err(fault.clone()),
        };
        join_all(members.iter().map(has_one)).await.iter().any(|answer| *answer != Ok(false))
    }
}

impl PoolSettings {
    /// Whether this server is a member, in the word of servers that can have missed no removal.
    fn vouches_for(&self, server: usize, address: &str) -> bool {
        self.lists(server, address)
            && self.knows_all_about(server)
            && self.witnesses.iter().any(|witness| *witness != server)
    }

    fn lists(&self, server: usize, address: &str) -> bool {
        self.addresses.get(server).is_some_and(|member| member == address)
    }
}
