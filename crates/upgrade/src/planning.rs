//! Working out each old server's plan. This changes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keelring_protocol::Fault;
use keelring_protocol::admin::ChangeError;

use crate::marks::mark_moved_parts;
use crate::old::description::{Description, Testimony};
use crate::old::format_7::{self, Entry};
use crate::old::log_3::groups::INDEXES;
use crate::old::parts::Kept;
use crate::old::region::Region;
use crate::old::table::SlotState;
use crate::old::types::GroupState;
use crate::plan::{Draft, Plan};
use crate::survey::{Member, Stage, Survey};
use crate::{AT_ONCE, Options, convert, on_each};

/// What an old server holds.
struct Stock {
    draft: Draft,
    /// The groups of format 7.
    entries: Vec<Entry>,
    mark: u64,
    doubled: Option<u32>,
}

impl Stock {
    async fn take(region: Region, lease: Option<Duration>) -> Result<Stock, Fault> {
        let kept = Kept::read(&region, region.settled_table().await?, drop).await?;
        let (mut entries, mut shares, mut mark, mut extent) = Default::default();
        if region.header.version == 7 {
            entries = Entry::read_all(&region, &kept).await?;
        } else {
            (mark, extent) = (region.word(Region::MARK).await?, region.word(Region::EXTENT).await?);
            shares = region.shares().await?;
        }
        for share in &mut shares {
            share.word.is_damaged |= kept.damaged.contains(&share.place);
        }
        let geometry =
            convert::chosen_geometry(region.header.geometry, region.header.version, lease);
        let (header, marks) = (region.header, BTreeMap::new());
        let plan = Plan { header, geometry, table: Vec::new(), extent, shares, marks, pool: None };
        Ok(Stock { draft: Draft { plan, table: kept.table }, entries, mark, doubled: kept.doubled })
    }
}

/// Gives the plan of each server that is still old. If other servers are upgraded already, the wardens have the pool, and
/// these keep their shares as they are.
pub(crate) async fn plans(
    survey: &mut Survey,
    options: &Options,
) -> Result<BTreeMap<usize, Plan>, ChangeError> {
    let is_late = survey.has_done();
    let has_later_format =
        is_late || survey.members.iter().filter_map(Member::old).any(|it| it.header.version > 7);
    let is_left_out =
        |it: &&Member| has_later_format && it.old().is_some_and(|it| it.header.version == 7);
    if let Some(member) = survey.members.iter().find(is_left_out) {
        return Err(member.refusal(
            "serves a region of format 7 that an upgrade has left out; correct the node's --region, or give the server up with --lost",
        ));
    }
    let old = survey.members.iter().filter(|it| it.old().is_some());
    let lease = options.lease.or_else(|| shared_lease(survey));
    let stocks =
        on_each(old.clone(), AT_ONCE, async |it| Stock::take(it.region().await?, lease).await)
            .await?;
    if let Some((member, page)) =
        old.clone().zip(&stocks).find_map(|(it, stock)| Some((it, stock.doubled?)))
    {
        return Err(
            member.refusal(&format!("has page {page} in two parcels; end their groups first"))
        );
    }
    let mut stocks = BTreeMap::from_iter(old.map(Member::number).zip(stocks));
    let pool = if is_late { None } else { Some(describe(survey, &mut stocks, options)?) };
    let mut drafts = BTreeMap::from_iter(stocks.into_iter().map(|(server, it)| (server, it.draft)));
    let forwardings = pool
        .as_ref()
        .map_or_else(|| convert::old_forwardings(&survey.map), |it| it.map.forwardings.clone());
    mark_moved_parts(survey, &forwardings, &mut drafts, options.unindexed).await?;

    let finish = |(server, Draft { mut plan, mut table }): (usize, Draft)| {
        if let Some(pool) = &pool {
            plan.shares = pool.shares_on(server, &plan.shares);
        }
        plan.shares.retain(|it| it.word.state != GroupState::Free);
        let places = BTreeSet::from_iter(plan.shares.iter().map(|it| it.place));
        for word in table.iter_mut().filter(|it| !places.contains(&it.place())) {
            *word = word.becoming(SlotState::Empty);
        }
        (server, Plan { table: Plan::pack(&table), pool: pool.clone(), ..plan })
    };
    Ok(drafts.into_iter().map(finish).collect())
}

/// The lease of the servers that are upgraded already, if they all have the same.
fn shared_lease(survey: &Survey) -> Option<Duration> {
    let done = survey.members.iter().filter(|it| matches!(it.stage, Stage::Done(_)));
    let leases = BTreeSet::from_iter(done.map(|it| it.header.geometry.lease));
    leases.first().copied().filter(|_| leases.len() == 1)
}

fn describe(
    survey: &mut Survey,
    stocks: &mut BTreeMap<usize, Stock>,
    options: &Options,
) -> Result<Description, ChangeError> {
    let entries = stocks.values_mut().flat_map(|it| std::mem::take(&mut it.entries));
    for (server, share) in format_7::shares(entries.collect(), &survey.past.settings) {
        if share.label.as_ref().is_some_and(|it| it.name == INDEXES) {
            return Err(ChangeError::Refused(format!(
                "this release keeps the name of group {INDEXES:?} for itself. Nothing was changed; with \
                 the previous release, copy its parcels to another group and close it"
            )));
        }
        stocks.entry(server).and_modify(|it| it.draft.plan.shares.push(share));
    }
    let servers = stocks.iter().map(|(&server, Stock { draft: Draft { plan, .. }, mark, .. })| {
        (
            server,
            Testimony {
                format_id: plan.header.format_id,
                mark: *mark,
                shares: plan.shares.clone(),
            },
        )
    });
    let log = std::mem::take(&mut survey.past.log);
    let missing = Vec::from_iter(log.missing.clone());
    let (mut pool, is_behind) = Description::new(log, &survey.past.map, &servers.collect());
    if is_behind && !options.may_lack_logs {
        return Err(ChangeError::Refused(format!(
            "{}. Nothing was changed. Start each new warden on the directory that it had, or give a copy of an old \
             warden's directory with --log DIR. If a log is gone for good, add --without-logs, which keeps every \
             parcel and reports every group as partly lost",
            match &missing[..] {
                [] => "the old wardens' logs lack some of their decisions".into(),
                _ => format!("no log was found of the old wardens at {}", missing.join(", ")),
            }
        )));
    }
    for geometry in pool.geometries.values_mut() {
        *geometry = convert::chosen_geometry(*geometry, 12, options.lease);
    }
    for member in &survey.members {
        pool.geometries.insert(member.number(), stocks[&member.number()].draft.plan.geometry);
        // A region may have been moved off a disk for the upgrade.
        let format = pool.map.servers.get_mut(&member.number()).and_then(|it| it.format.as_mut());
        format.into_iter().for_each(|it| it.place = member.hello.place);
    }
    Ok(pool)
}
