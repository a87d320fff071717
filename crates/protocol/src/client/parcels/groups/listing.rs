//! Listing and closing a group. The wardens say where it has shares, so no other server is asked.

use std::rc::Rc;

use futures_util::future::join_all;

use super::{Groups, Member};
use crate::base::timing::RECONNECT;
use crate::client::cache::Refusal;
use crate::client::parcels::sessions::{READS_MAX, SILENCE_MAX, has_caught_up};
use crate::client::parcels::shares::read_place;
use crate::client::parcels::{Failure, ParcelError, ParcelRef, Source};
use crate::connection::steps;
use crate::layout::{GroupId, GroupState, Link, Part, SlotState};
use crate::map::Request;
use crate::map::groups::{Closed, GroupRecord, Records, Share};
use crate::{Connection, Fault, Instant, planted};

/// A parcel that a group has.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[non_exhaustive]
pub struct ListedParcel {
    /// The key that it was sealed with.
    pub key: Vec<u8>,
    /// Its reference.
    pub reference: ParcelRef,
}

/// The parcels that a group has now.
#[derive(Debug, Default)]
pub struct Listing {
    /// In no order. A sort of so many would hold up the thread that renews the leases.
    pub parcels: Vec<ListedParcel>,
    /// Says so if the group has lost a server or has a damaged part, and may therefore have had more.
    pub loss: Option<ParcelError>,
}

fn unreachable(servers: Vec<usize>) -> Failure {
    Failure::Refused(Refusal::Unreachable(servers.into_iter().collect()))
}

impl Groups {
    pub async fn list(&self, member: &Member, until: Instant) -> Result<Listing, Failure> {
        let record = self.record(member, until).await?;
        self.sessions.expect_no_dispute().await?;
        let lists = record.shares.iter().map(async |&(share, _)| {
            let list = async |conn: &Rc<Connection>| {
                has_caught_up(conn)?;
                match conn.layout.format_id == share.format_id {
                    true => list_roots(conn, member.id, share).await,
                    false => Err(Fault::Unreachable("it has another format".into())),
                }
            };
            self.sessions.on_server(share.server, SILENCE_MAX, list).await
        });
        let lists = join_all(lists).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        // A share that is not live was yet to be opened, unless the group has ended since.
        if lists.iter().any(Option::is_none) && !planted!("list-passes-an-ended-share") {
            self.record(member, until).await?;
        }
        let loss = record.lost_on.map(|server| ParcelError::PartlyLost { server });
        let mut all = Listing { parcels: Vec::new(), loss };
        for Listing { parcels, loss } in lists.into_iter().flatten() {
            all.parcels.extend(parcels);
            all.loss = all.loss.or(loss);
        }
        Ok(all)
    }

    /// The group, with every share that had a confirmed seal when this call began.
    async fn record(&self, member: &Member, until: Instant) -> Result<GroupRecord, Failure> {
        let Records { mut groups, unsurveyed } =
            self.ask(&Request::Describe(Some(member.id)), until).await?;
        if !unsurveyed.is_empty() && !planted!("list-before-the-survey") {
            return Err(unreachable(unsurveyed));
        }
        let first = || member.shares.borrow().keys().copied().chain(self.sessions.pool()).next();
        groups.pop().ok_or_else(|| member.ended(first().unwrap_or(0)))
    }

    pub async fn close(&self, member: &Member, until: Instant) -> Result<(), Failure> {
        let (request, mut waited) = (Request::Close(member.id), self.sessions.silence());
        let mut late = None;
        loop {
            let reply = self.ask(&request, until).await;
            let Closed { working, silent } = reply.map_err(|why| match why {
                Failure::Wardens(_) => late.unwrap_or(why),
                why => why,
            })?;
            member.has_ended.set(true);
            if silent.is_empty() && working.is_empty() {
                return self.sessions.expect_no_dispute().await;
            } else if silent.is_empty() {
                late = Some(Failure::TimedOut);
                continue;
            }
            let failure = *late.insert(unreachable(silent));
            if waited.counted() >= SILENCE_MAX && working.is_empty() || self.now() >= until {
                return Err(failure);
            }
            self.sessions.runtime.sleep_until(self.now() + RECONNECT).await;
            waited.look(self.now());
        }
    }
}

/// The parcels whose roots are in a share, or `None` unless that was live throughout.
async fn list_roots(
    conn: &Connection,
    group: GroupId,
    share: Share,
) -> Result<Option<Listing>, Fault> {
    let (server, source) = (conn.server, Source::format(conn.layout.format_id));
    if !read_place(conn, share.place).await?.word.is(group, GroupState::Live) {
        return Ok(None);
    }
    let mut slots = conn.read_table(steps::PARCEL_READ).await?;
    let (mut parcels, mut unreadable) = (Vec::new(), Vec::new());
    slots.retain(|at| at.word.state == SlotState::Full && at.word.stamp.group() == share.place);
    let _turn = if slots.len() > READS_MAX { Some(conn.groups.listers.take().await) } else { None };
    for slots in slots.chunks(READS_MAX) {
        for (at, part) in slots.iter().zip(conn.read_parts(steps::PARCEL_READ, slots).await?) {
            unreadable.extend(part.is_none().then_some(*at));
            if let Some(Part { nonce, len, key: Some(key), .. }) = part {
                let root = Link { server: server as u16, slot: at.slot, stamp: at.word.stamp.0 };
                parcels
                    .push(ListedParcel { key, reference: ParcelRef { root, nonce, len, source } });
            }
        }
    }
    // A part that fails its checksum while its slot stays sealed is damaged, and may be a root.
    let again = conn.reread_slots(steps::PARCEL_READ, &unreadable).await?;
    let is_corrupt = again.iter().zip(&unreadable).any(|(now, before)| now == before);
    // Had the group ended meanwhile, these might be the parcels of the place's next group.
    let word = read_place(conn, share.place).await?.word;
    let loss = word.is_damaged.then_some(ParcelError::PartlyLost { server });
    let loss = loss.or(is_corrupt.then_some(ParcelError::Corrupt { server }));
    Ok(word.is(group, GroupState::Live).then_some(Listing { parcels, loss }))
}
