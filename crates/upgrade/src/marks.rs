//! Adding [the marks that format 11 lacks](crate::old::moved_parts) to the plans. A server that was given up may return when
//! the others are in use. Those are then read by today's code.

use std::collections::{BTreeMap, BTreeSet};

use keelring_control::moved_parts::{read_index, slot_of};
use keelring_protocol::admin::ChangeError;
use keelring_protocol::client::parcels::read_place;
use keelring_protocol::connection::steps;
use keelring_protocol::layout::SlotState;
use keelring_protocol::map::{self, Map};
use keelring_protocol::{Fault, Unusable, planted};

use crate::old::moved_parts::{Index, Indexes, is_freed};
use crate::old::table::{self, PLACE_MASK};
use crate::old::types::{Forwardings, IndexCopy, Spot};
use crate::plan::Draft;
use crate::survey::{Member, Survey};
use crate::{AT_ONCE, Unindexed, convert, on_each};

type Drafts = BTreeMap<usize, Draft>;

pub(crate) async fn mark_moved_parts(
    survey: &Survey,
    forwardings: &Forwardings,
    drafts: &mut Drafts,
    unindexed: Unindexed,
) -> Result<(), ChangeError> {
    let due = Vec::from_iter(
        survey.members.iter().filter(|it| it.old().is_some_and(|it| it.header.version == 11)),
    );
    if due.is_empty() || forwardings.is_empty() {
        return Ok(());
    }
    let read = on_each(&survey.members, AT_ONCE, async |it| {
        it.indexes(forwardings, drafts.get(&it.number())).await
    });
    let read = BTreeMap::from_iter(read.await?.into_iter().flatten());
    let unread =
        forwardings.iter().filter(|(home, it)| !it.index.is_empty() && !read.contains_key(home));
    let unread = unread.map(|(&home, it)| (home, it.has_strays)).collect();
    let indexes = Indexes { places: read.into_values().flatten().collect(), unread };
    let found = on_each(due.iter().copied(), AT_ONCE, async |it| {
        Ok(indexes.unmarked(&it.region().await?, &drafts[&it.number()].table).await?)
    });
    let found = found.await?;
    if found.iter().any(|it| !it.doubtful.is_empty())
        && unindexed == Unindexed::Refuse
        && !planted!("upgrade-guesses")
    {
        return Err(refusal(forwardings, Vec::from_iter(indexes.unread.into_keys())));
    }

    let copies = Vec::from_iter(found.iter().flat_map(|it| &it.replaced).map(|it| it.1));
    let gone = on_each(&survey.members, AT_ONCE, async |it| {
        it.gone(&copies, drafts.get(&it.number()), &survey.map).await
    });
    let gone = BTreeMap::from_iter(gone.await?.into_iter().flatten());
    for (member, found) in due.into_iter().zip(found) {
        let Draft { plan, table } =
            drafts.get_mut(&member.number()).expect("each old server has a draft");
        let kept = found.doubtful.iter().filter(|_| !planted!("upgrade-needs-the-index"));
        plan.marks.extend(kept.chain(&found.indexed).filter_map(|it| it.named()));
        let freed = found.replaced.iter().filter(|it| is_freed(it, &gone));
        for (root, _) in freed.filter(|_| !planted!("upgrade-leaves-freed-roots")) {
            match root.abandoned() {
                Some((address, word)) => _ = plan.marks.insert(address, word),
                None => table[root.index] = table[root.index].becoming(table::SlotState::Empty),
            }
        }
    }
    Ok(())
}

impl Member {
    fn has(&self, spot: Spot) -> bool {
        (spot.server(), spot.format)
            == (self.number(), crate::old::bytes::short_format(self.header.format_id))
    }

    /// The indexes of which this server has a whole copy. Only an old server has a `draft`.
    async fn indexes(
        &self,
        forwardings: &Forwardings,
        draft: Option<&Draft>,
    ) -> Result<Vec<(usize, Index)>, Fault> {
        let mut found = Vec::new();
        for (&home, forwarding) in forwardings {
            for &copy in forwarding.latest().iter().filter(|it| self.has(it.root)) {
                found.extend(self.index(home, copy, draft).await?.map(|it| (home, it)));
            }
        }
        Ok(found)
    }

    async fn index(
        &self,
        home: usize,
        copy: IndexCopy,
        draft: Option<&Draft>,
    ) -> Result<Option<Index>, Fault> {
        if let Some(draft) = draft {
            return Ok(self.region().await?.index(&draft.table, home, copy).await?);
        }
        let index = read_index(&self.server.open().await?, home, convert::index_copy(copy)).await?;
        Ok(index.map(|it| convert::old_index(it.0)))
    }

    /// Those of the `copies` that are gone from this server, each with whether its share is damaged.
    async fn gone(
        &self,
        copies: &[Spot],
        draft: Option<&Draft>,
        map: &Map,
    ) -> Result<Vec<(Spot, bool)>, Fault> {
        let (own, mut gone) =
            (Vec::from_iter(copies.iter().copied().filter(|&it| self.has(it))), Vec::new());
        if own.is_empty() {
            return Ok(gone);
        } else if let Some(Draft { plan, table }) = draft {
            let region = self.region().await?;
            let damaged = BTreeSet::from_iter(
                plan.shares.iter().filter(|it| it.word.is_damaged).map(|it| it.place),
            );
            let is_damaged =
                |spot: Spot| damaged.contains(&((spot.link.stamp & PLACE_MASK) as u16));
            return Ok(own
                .into_iter()
                .filter(|&it| region.find(table, it).is_none())
                .map(|it| (it, is_damaged(it)))
                .collect());
        }
        let conn = self.server.open().await?;
        let slots = Vec::from_iter(own.iter().map(|&it| slot_of(convert::spot(it))));
        for ((spot, then), now) in
            own.into_iter().zip(&slots).zip(conn.reread_slots(steps::ORPHANS, &slots).await?)
        {
            if now.word.stamp != then.word.stamp && !now.word.is_garbled()
                || now.word.state == SlotState::Empty
            {
                gone.push((
                    spot,
                    read_place(&conn, then.word.stamp.group()).await?.word.is_damaged,
                ));
            }
        }
        // The wardens may be at work here. They publish a new index before they free a copy that they have moved.
        conn.read_counters().await?;
        let now = map::load(&conn).await?.map;
        match now.revision() > map.revision()
            && convert::old_forwardings(&now) != convert::old_forwardings(map)
        {
            true => Err(Unusable::Contested.into()),
            false => Ok(gone),
        }
    }
}

fn refusal(forwardings: &Forwardings, unread: Vec<usize>) -> ChangeError {
    let copies = unread.iter().flat_map(|at| forwardings[at].latest());
    let hosts = Vec::from_iter(BTreeSet::from_iter(copies.map(|it| it.root.server())));
    ChangeError::Refused(format!(
        "no copy can be read of the index of the parcels that were moved off servers {unread:?}, so \
         nothing says which of those were freed. Nothing was changed. The copies were on servers \
         {hosts:?}; start their nodes, and leave out --lost. If the copies are gone for good, add \
         --without-indexes, which keeps every moved parcel and may bring back a freed one"
    ))
}
