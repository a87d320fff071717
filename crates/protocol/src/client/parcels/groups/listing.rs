//! Listing and closing a group. The wardens say where it has shares, so no other server is asked.
//!
//! A list reads each share's roots, and keeps those that lie where the wardens' forwardings say. A root that moved
//! meanwhile could be missed at both places, so the list counts only if no server shows another index afterwards.
//!
//! A pair exists once its first root does, but the second stands in for that only when it is paired. So a list pairs
//! the second root of each pair that it has found only by the first, and a later list can do without either server.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{Either, join_all, select};
use futures_util::stream::FuturesUnordered;

use super::roots::{ListedParcel, Root, Roots, SeenParts, list_roots};
use super::{Groups, Member};
use crate::base::timing::{RECONNECT, SILENT_AFTER};
use crate::client::cache::Refusal;
use crate::client::parcels::lookup::Lookup;
use crate::client::parcels::remote::Sought;
use crate::client::parcels::rootless::{Pairing, pair_all};
use crate::client::parcels::sessions::{READS_MAX, SILENCE_MAX, Sessions, has_caught_up};
use crate::client::parcels::{Failure, ParcelError, ParcelRef};
use crate::client::transfer::Delay;
use crate::council::within;
use crate::layout::{Copies, Forwardings, GroupId, Spot, short_format};
use crate::map::groups::{Change, Closed, Closing, GroupRecord, Records, Share};
use crate::map::{Command, Map, Order, Reply, Request};
use crate::ring::SlotRef;
use crate::{Connection, Fault, Instant, ServerSet, planted};

/// The parcels that a group has now.
#[derive(Debug, Default)]
pub struct Listing {
    /// In no order. A sort of so many would hold up the thread that renews the leases.
    pub parcels: Vec<ListedParcel>,
    /// Says so if the group has lost a server or has a damaged part, and may therefore have had more.
    pub loss: Option<ParcelError>,
}

fn have_same_indexes(one: &Forwardings, other: &Forwardings) -> bool {
    one.values().flat_map(|it| &it.index).eq(other.values().flat_map(|it| &it.index))
}

fn unreachable(servers: Vec<usize>) -> Failure {
    Failure::Refused(Refusal::Unreachable(servers.into_iter().collect()))
}

impl Groups {
    pub async fn list(
        &self,
        member: &Member,
        seen: &SeenParts,
        until: Instant,
    ) -> Result<Listing, Failure> {
        let mut lookup = Lookup::new(&*self.sessions, ServerSet::default());
        let (mut record, forwardings) = self.record(member, until).await?;
        // Every server that still has a share may have missed a move.
        if !planted!("list-trusts-its-own-forwardings") {
            lookup.forwardings = forwardings.into();
        }

        self.sessions.expect_no_dispute()?;
        let began = self.now();
        // Only moves make a list begin again, and others need not pay for remembering.
        let seen = Some(seen)
            .filter(|_| !lookup.forwardings.is_empty() && !planted!("list-reads-all-again"));
        let (lists, skipped) = self.read_shares((member.id, &record), &lookup, seen, until).await?;
        let patience = SILENT_AFTER + (self.now() - began);
        let shares = record.shares.iter().map(|it| it.0);
        let read = Vec::from_iter(shares.filter(|it| !skipped.contains(it.server)));
        let answers = |at: usize| !skipped.contains(at) && lookup.delay(at).is_prompt();
        let mut indexes =
            lookup.forwardings.values().map(|it| &it.index).filter(|it| !it.is_empty());
        if indexes.all(|copies| copies.iter().any(|it| answers(it.root.server()))) {
            lookup.silent = skipped;
        }
        // A share that is not live was yet to be opened, unless it has ended since.
        if lists.iter().any(Option::is_none) && !planted!("list-passes-an-ended-share") {
            (record, _) = self.record(member, until).await?;
        }
        let loss = record.lost_on.map(|server| ParcelError::PartlyLost { server });
        let (mut all, mut pairs) = (Listing { parcels: Vec::new(), loss }, BTreeMap::new());
        for Roots { mut found, loss } in lists.into_iter().flatten() {
            while !found.is_empty() {
                let some = found.split_off(found.len().saturating_sub(8 * READS_MAX));
                for Root { parcel, born_on, .. } in in_place(&mut lookup, member.id, some).await? {
                    let (reference, mut is_new) = (parcel.reference, true);
                    if let Some(twin) = reference.twin {
                        let has_second = pairs.entry(reference).and_modify(|_| is_new = false);
                        *has_second.or_insert(false) |= twin.link.server == born_on;
                    }
                    all.parcels.extend(is_new.then_some(parcel));
                }
                self.sessions.runtime.yield_now().await;
            }
            all.loss = all.loss.or(loss);
        }
        let lone = pairs.into_iter().filter_map(|(it, has_second)| (!has_second).then_some(it));
        if !planted!("listed-pair-stays-unpaired") {
            self.pair_seconds(lone, &read, patience).await?;
        }
        Ok(all)
    }

    /// Pairs the second roots of these parcels, where they lie in the shares that were `read`. If a server has fallen
    /// silent or has been lost since, the list must begin again.
    async fn pair_seconds(
        &self,
        parcels: impl Iterator<Item = ParcelRef>,
        read: &[Share],
        patience: Duration,
    ) -> Result<(), Failure> {
        let mut by_format = BTreeMap::<_, Vec<_>>::new();
        for (it, Spot { link, format }) in parcels.filter_map(|it| Some((it, it.twin?))) {
            let second = SlotRef { slot: link.slot, word: link.sealed() };
            let pairing = Pairing { second, nonce: it.nonce, first_slot: it.root.link.slot };
            by_format.entry((usize::from(link.server), format)).or_default().push(pairing);
        }
        let is_kept = |map: &Map, it: &Share| {
            map.lists(it.server)
                && map.latest_format_id(it.server).is_none_or(|id| id == it.format_id)
        };
        let pairs = read.iter().map(async |share| {
            let Some(pairings) = by_format.get(&(share.server, short_format(share.format_id)))
            else {
                return true;
            };
            let pair = async |conn: &Rc<Connection>| {
                if conn.layout.format_id != share.format_id {
                    return Ok(false);
                }
                pair_all(conn, pairings).await?;
                // This server's searcher frees an unpaired root once its map lacks the first.
                conn.read_counters().await?;
                let (newer, known) =
                    (self.sessions.newer_map(conn).await?, self.sessions.settings());
                Ok(read.iter().all(|it| is_kept(newer.as_ref().unwrap_or(&known), it)))
            };
            let patience = patience * pairings.len().div_ceil(READS_MAX) as u32;
            let pairing = self.sessions.on_server(share.server, SILENCE_MAX, pair);
            within(&*self.sessions.runtime, patience, Box::pin(pairing)).await == Some(Ok(true))
        });
        join_all(pairs).await.into_iter().all(|it| it).then_some(()).ok_or(Failure::MOVING)
    }

    /// Reads enough of a group's shares to have every root, and names the servers of the others.
    async fn read_shares(
        &self,
        (group, record): (GroupId, &GroupRecord),
        lookup: &Lookup<'_, Sessions>,
        seen: Option<&SeenParts>,
        until: Instant,
    ) -> Result<(Vec<Option<Roots>>, ServerSet), Failure> {
        let read = async |share: Share| {
            let list = async |conn: &Rc<Connection>| {
                has_caught_up(conn)?;
                if conn.layout.format_id != share.format_id {
                    return Err(Fault::Unreachable("it has another format".into()));
                }
                Ok((
                    list_roots(conn, group, share, seen).await?,
                    self.sessions.forwardings_on(conn).await?,
                ))
            };
            (share.server, self.sessions.on_server(share.server, SILENCE_MAX, list).await)
        };
        let mut unread = Vec::from_iter(record.shares.iter().map(|it| it.0));
        let mut reads = FuturesUnordered::from_iter(unread.iter().copied().map(read));
        let (began, mut lists) = (self.now(), Vec::new());
        loop {
            let (spent, left) = (self.now() - began, until - self.now());
            let next = if !self.may_skip(record, &unread) || planted!("list-waits-for-a-twin") {
                reads.next().await
            } else if unread.iter().all(|it| lookup.delay(it.server) == Delay::Silent) {
                None
            } else {
                let patience = (SILENT_AFTER + spent).min(left / 2);
                within(&*self.sessions.runtime, patience, reads.next()).await.flatten()
            };
            let Some((server, outcome)) = next else { break };
            match outcome {
                Ok((roots, now))
                    if have_same_indexes(&lookup.forwardings, &now)
                        || planted!("list-passes-a-move") =>
                {
                    lists.push(roots);
                    unread.retain(|it| it.server != server);
                }
                Ok(_) => return Err(Failure::MOVING),
                Err(Failure::Refused(Refusal::Unreachable(_))) => {}
                Err(why) => return Err(why),
            }
        }
        let skipped = ServerSet::from_iter(unread.iter().map(|it| it.server));
        let lists = self.may_skip(record, &unread).then_some((lists, skipped));
        lists.ok_or(Failure::Refused(Refusal::Unreachable(skipped)))
    }

    /// Has the wardens note what a seal has found.
    pub async fn tell(&self, change: Change, until: Instant) -> Result<Reply, Failure> {
        let order = Order { nonce: 0, command: Command::Groups(change) };
        self.ask::<Reply>(&Request::Commit(order.into()), until).await
    }

    /// The silent servers on which the wardens now believe that the group has no pair's only copy.
    pub async fn covered(&self, member: &Member, until: Instant) -> Result<Vec<usize>, Failure> {
        let Records { groups, .. } = self.ask(&Request::Describe(Some(member.id)), until).await?;
        Ok(groups.into_iter().flat_map(|it| it.covered).collect())
    }

    /// Whether every root in these shares has a twin in another.
    fn may_skip(&self, record: &GroupRecord, silent: &[Share]) -> bool {
        let map = self.sessions.settings();
        let mut open = silent.iter().map(|it| it.server).filter(|at| !record.covered.contains(at));
        let has_last_copies = open.clone().any(|at| record.last_copies_on.contains(&at));
        let are_racks_sure = !record.may_share_racks || planted!("list-trusts-a-late-rack");
        let is_one_loss = open
            .next()
            .is_none_or(|first| open.all(|other| are_racks_sure && !map.are_apart(first, other)));
        (silent.iter().all(|it| !it.has_singles) || planted!("list-skips-single-copies"))
            && (!has_last_copies || planted!("list-skips-a-last-copy"))
            && (is_one_loss || planted!("list-skips-two-racks"))
    }

    /// The group, with every share that had a confirmed seal when this call began.
    pub(super) async fn record(
        &self,
        member: &Member,
        until: Instant,
    ) -> Result<(GroupRecord, Forwardings), Failure> {
        let Records { mut groups, unsurveyed, forwardings } =
            self.ask(&Request::Describe(Some(member.id)), until).await?;
        if !unsurveyed.is_empty() && !planted!("list-before-the-survey") {
            return Err(unreachable(unsurveyed));
        }
        let first = || member.shares.borrow().keys().copied().chain(self.sessions.pool()).next();
        Ok((groups.pop().ok_or_else(|| member.ended(first().unwrap_or(0)))?, forwardings))
    }

    pub async fn close(&self, member: &Member, until: Instant) -> Result<(), Failure> {
        let &Member { id: group, born, history, .. } = member;
        let closing = Closing { group, name: member.name.clone(), born, history };
        let (request, mut waited) = (Request::Close(closing), self.sessions.silence());
        let mut late = None;
        loop {
            let reply = self.ask(&request, until).await;
            let Closed { working, silent } = reply.map_err(|why| match why {
                Failure::Wardens(_) => late.unwrap_or(why),
                why => why,
            })?;
            member.end();
            if silent.is_empty() && working.is_empty() {
                return self.sessions.expect_no_dispute();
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

/// Waits until a server with a copy of an index is silent, and adds it to those that are `known` to be.
async fn next_failure(lookup: &Lookup<'_, Sessions>, known: &mut ServerSet) {
    let silent = || {
        let servers =
            lookup.forwardings.values().flat_map(|it| &it.index).map(|it| it.root.server());
        ServerSet::from_iter(servers.filter(|&at| lookup.delay(at) == Delay::Silent))
    };
    *known |= silent();
    let runtime = &lookup.remote.runtime;
    while silent().without(*known).is_empty() || planted!("list-stays-with-a-silent-index") {
        runtime.sleep_until(runtime.now() + RECONNECT).await;
    }
}

/// Leaves out the roots that a move has or may have replaced, and the moved parts that no index has.
///
/// No root outlasts a confirmed free unless it is such a moved part. So like a reader, this makes do with an older index
/// or with none, and fails only for a moved part that it cannot judge.
async fn in_place(
    lookup: &mut Lookup<'_, Sessions>,
    group: GroupId,
    roots: Vec<Root>,
) -> Result<Vec<Root>, Failure> {
    let copies = Vec::from_iter(roots.iter().map(|root| {
        let both = Sought::roots(&root.parcel.reference);
        if both[0].name.forwarding == root.born_on { both[0] } else { both[both.len() - 1] }
    }));
    // A read of an index stays with the copy that it has begun on, so it begins again if that one's server falls silent.
    let mut has_failed = ServerSet::default();
    let (copies, failures) = loop {
        let mut located = copies.clone();
        let locating = Box::pin(lookup.locate(located.iter_mut()));
        let outcome = match select(locating, pin!(next_failure(lookup, &mut has_failed))).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right(_) => continue,
        };
        match outcome {
            Err(Failure::Refused(Refusal::Unreachable(more)))
                if !more.without(lookup.silent).is_empty()
                    && !planted!("list-stays-with-a-silent-index") =>
            {
                lookup.silent |= more;
            }
            outcome => break (located, outcome?),
        }
    };
    let mut kept = Vec::new();
    for (root, copy) in roots.into_iter().zip(copies) {
        let is_in_place = copy.is_moved_part.then_some(copy.link) == root.moved_part;
        let is_unjudged = !is_in_place && root.moved_part.is_some();
        if let Some(&why) = failures.get(&root.born_on)
            && (is_unjudged && !planted!("unjudged-root-is-unlisted")
                || planted!("list-needs-the-latest-index"))
        {
            return Err(why);
        }
        let copies = root.parcel.reference.twin.map_or(Copies::One, |_| Copies::Two);
        let forwarding =
            lookup.forwardings.get(&root.born_on.into()).filter(|_| root.moved_part.is_none());
        let is_doubted = forwarding.is_some_and(|it| it.doubted.contains(&(group, copies)))
            && !planted!("doubted-root-is-listed");
        kept.extend((is_in_place && !is_doubted || planted!("list-shows-a-stray")).then_some(root));
    }
    Ok(kept)
}
