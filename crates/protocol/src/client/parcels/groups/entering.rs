//! Finding a group's share of a server. Only the first seal of the whole group there needs the wardens.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, select};

use super::{Groups, Member};
use crate::base::notify::Notify;
use crate::base::timing::{RENEWAL, TICK};
use crate::base::turns::Turns;
use crate::client::parcels::remote::Remote;
use crate::client::parcels::shares::{read_place, read_places};
use crate::client::parcels::{Failure, ParcelError};
use crate::council::within;
use crate::layout::{Copies, GroupState};
use crate::map::Request;
use crate::map::groups::{Entered, Records, Share};
use crate::{Connection, Fault, Instant, planted};

/// So many places cost less to read than a call of the leader does.
const PLACES_READ_FIRST: u32 = 256;

/// How often a member whose group has a limit asks the wardens for the group's size, and how long it waits.
const SIZE_AGE_MAX: Duration = Duration::from_secs(1);
const SIZE_PATIENCE: Duration = TICK;

impl Groups {
    /// The share into which a member may seal parts on a server. This posts no verb if that is known.
    pub async fn share(
        &self,
        member: &Member,
        (server, copies): (usize, Copies),
        until: Instant,
    ) -> Result<Share, Failure> {
        let forwardings = self.sessions.forwardings();
        if forwardings.get(&server).is_some_and(|it| it.doubted.contains(&(member.id, copies)))
            && !planted!("seal-among-doubted-roots")
        {
            return Err(ParcelError::PartlyLost { server }.into());
        }
        let known = || match member.has_ended.get() {
            true => Some(Err(member.ended(server))),
            false => {
                member.share_on(&*self.sessions.conn(server)?).filter(|it| it.takes(copies)).map(Ok)
            }
        };
        if let Some(outcome) = known() {
            return outcome;
        }
        let turns =
            member.lookups.borrow_mut().entry(server).or_insert_with(|| Turns::new(1)).clone();
        // A seal whose deadline comes first goes ahead alone, and so learns why the others wait.
        let patience = (until - self.now()).saturating_sub(TICK);
        let _turn = within(&*self.sessions.runtime, patience, turns.take()).await;
        if let Some(outcome) = known() {
            return outcome;
        }
        let is_small =
            self.sessions.conn(server).is_none_or(|it| it.groups_used() <= PLACES_READ_FIRST);
        let has_looked = Notify::default();
        let looking = async {
            let mut pause = if is_small { Duration::ZERO } else { TICK };
            loop {
                self.sessions.runtime.sleep_until(self.now() + pause).await;
                let look = async |conn: &Rc<Connection>| find(member, conn).await;
                if let Some(share) =
                    self.sessions.on_server(server, until - self.now(), look).await?
                    && share.takes(copies)
                {
                    return Ok(share);
                }
                has_looked.notify();
                pause = 2 * RENEWAL;
            }
        };
        let asking = async {
            if is_small {
                has_looked.notified().await;
            }
            self.enter(member, (server, copies), until).await
        };
        select(pin!(looking), pin!(asking)).await.factor_first().0
    }

    /// The same for a seal that has found an `outdated` share.
    pub async fn share_anew(
        &self,
        member: &Member,
        (outdated, copies): (Share, Copies),
        until: Instant,
    ) -> Result<Share, Failure> {
        member.forget(outdated);
        if self.now() >= until {
            return Err(Failure::TimedOut);
        }
        Box::pin(self.share(member, (outdated.server, copies), until)).await
    }

    /// Has the leader open the share.
    async fn enter(
        &self,
        member: &Member,
        (server, copies): (usize, Copies),
        until: Instant,
    ) -> Result<Share, Failure> {
        let (request, mut silent) = (Request::Enter(member.id, server, copies), None);
        loop {
            match self.ask(&request, until).await {
                Ok(Entered::Open(share)) => {
                    member.shares.borrow_mut().insert(server, share);
                    return Ok(share);
                }
                Ok(Entered::Ended) => return Err(member.ended(server)),
                Ok(Entered::Full) => return Err(ParcelError::TooManyGroups { server }.into()),
                Ok(Entered::Waits(server)) if self.now() >= until => {
                    return Err(Failure::unreachable(server));
                }
                Ok(Entered::Waits(server)) => silent = Some(server),
                Err(why @ Failure::Wardens(_)) => {
                    return Err(silent.map_or(why, Failure::unreachable));
                }
                Err(why) => return Err(why),
            }
        }
    }

    /// Fails unless a share is still live.
    pub async fn expect_live(
        &self,
        member: &Member,
        share: Share,
        until: Instant,
    ) -> Result<(), Failure> {
        let read = async |conn: &Rc<Connection>| {
            Ok(match conn.layout.format_id == share.format_id {
                true => Some(read_place(conn, share.place).await?.word),
                false => None,
            })
        };
        let word = self.sessions.on_server(share.server, until - self.now(), read).await?;
        let is_live = word.is_some_and(|it| it.is(member.id, GroupState::Live));
        is_live.then_some(()).ok_or(ParcelError::GroupEnded { server: share.server }.into())
    }

    /// The error of a seal that has found its share gone. The group may have ended, or have outlived that
    /// share. Or the share may be one of another format.
    pub async fn why_gone(&self, member: &Member, share: Share, until: Instant) -> Failure {
        let server = share.server;
        member.shares.borrow_mut().remove(&server);
        if self.sessions.conn(server).is_none_or(|it| it.layout.format_id != share.format_id) {
            return self.sessions.refusal(server);
        }
        match self.record(member, until).await {
            Ok(_) => ParcelError::PartlyLost { server }.into(),
            Err(_) if member.has_ended.get() => member.ended(server),
            Err(why) => why,
        }
    }

    /// About how many pages a group has. They are counted afresh on the servers with which we have
    /// sessions, and the wardens' last word stands for the others.
    pub async fn size(&self, member: &Member) -> u64 {
        let has_all = self.sessions.pool().all(|server| self.sessions.conn(server).is_some());
        if !has_all && member.sized_at.get().is_none_or(|at| self.now() > at + SIZE_AGE_MAX) {
            member.sized_at.set(Some(self.now()));
            let request = Request::Describe(Some(member.id));
            if let Ok(Records { mut groups, .. }) =
                self.ask(&request, self.now() + SIZE_PATIENCE).await
            {
                *member.sizes.borrow_mut() = groups.pop().map(|it| it.shares).unwrap_or_default();
            }
        }
        let count = async |conn: Rc<Connection>| {
            if let Some(share) = member.share_on(&conn) {
                let place = read_place(&conn, share.place).await.ok()?;
                if place.word.group == member.id {
                    return Some((conn.server, place.pages()));
                }
                member.forget(share);
            }
            let Some(share) = find(member, &conn).await.ok()? else {
                return Some((conn.server, 0));
            };
            Some((conn.server, read_place(&conn, share.place).await.ok()?.pages()))
        };
        let counted = join_all(self.sessions.known.sessions().map(count)).await;
        let told = member.sizes.borrow();
        let is_listed =
            |at| self.sessions.pool().any(|it| it == at) || planted!("removed-share-counts");
        let told =
            told.iter().map(|(share, pages)| (share.server, *pages)).filter(|it| is_listed(it.0));
        let sizes = BTreeMap::from_iter(told.chain(counted.into_iter().flatten()));
        sizes.into_values().fold(0, u64::saturating_add)
    }
}

/// Looks for a share that is open already.
async fn find(member: &Member, conn: &Connection) -> Result<Option<Share>, Fault> {
    let places = read_places(conn).await?;
    let (server, format_id) = (conn.server, conn.layout.format_id);
    let own = places.iter().find(|at| at.word.is(member.id, GroupState::Live));
    let share = own.map(|at| {
        let [has_singles, has_pairs] =
            [Copies::One, Copies::Two].map(|it| at.word.takes(it) && !at.word.is_shut);
        Share { server, format_id, place: at.number, has_singles, has_pairs }
    });
    member.shares.borrow_mut().extend(share.map(|share| (server, share)));
    Ok(share)
}
