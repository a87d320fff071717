//! Turning a pool of format 7 or 11 into today's format, in place and by the four verbs.
//!
//! Today's nodes serve the old regions. They admit no client of the old release, and today's clients refuse
//! the old format, so nobody else uses the pool. Parts and pages stay where they are, under the same format's
//! id, so every reference stays valid. All servers finish a step before any begins the next.
//! See `journal/530-an-upgrade-is-a-format-around-the-parts.md`.

mod format_11;
mod format_7;
mod header_11;
mod plan;
mod steps;
mod survey;

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};

use keelring_protocol::admin::ChangeError;
use keelring_protocol::admin::Operator;
use keelring_protocol::map::groups::INDEXES;
use plan::Plan;
use survey::{Member, Stage, Survey};

/// So many servers are read or rebuilt at once. More would hold up each other's sessions.
const AT_ONCE: usize = 4;

/// What a run has done.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Upgraded {
    /// The servers whose upgrade it has finished.
    pub servers: Vec<usize>,
    /// The groups that it has found to be partly lost.
    pub partly_lost: BTreeSet<String>,
}

/// What an upgrade does with the moved parts of format 11 whose index cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unindexed {
    /// It fails.
    Refuse,
    /// It keeps them all, although some may have been freed.
    Keep,
}

/// Upgrades every server of the pool, or finishes that. The `lost` servers are removed from the pool.
///
/// # Errors
///
/// Fails if any other server cannot be used, or if another upgrade is running. Running this again is safe.
pub async fn upgrade(
    operator: &Operator<'_>,
    lost: &[usize],
    unindexed: Unindexed,
) -> Result<Upgraded, ChangeError> {
    let (mut survey, mut done) = (Survey::take(operator, lost).await?, Upgraded::default());
    if survey.members.iter().any(|it| matches!(it.stage, Stage::Converting(_))) {
        return convert(survey, unindexed).await;
    }
    let plans = if survey.is_decided() { None } else { Some(plans(&mut survey, &mut done).await?) };
    let mut due = survey.members;
    due.retain(|it| !matches!(it.stage, Stage::Done(_)));
    if let Some(left_out) = due.iter().find(|it| plans.is_none() && !it.word.is_upgrade()) {
        return Err(left_out.refusal(
            "serves a region that the upgrade has left out; correct the node's --region, or \
                 give the server up with --lost",
        ));
    }
    on_each(&mut due, usize::MAX, Member::claim).await?;
    if let Some(plans) = plans {
        on_each(&mut due, AT_ONCE, async |it| it.prepare(&plans[&it.number()]).await).await?;
    }
    on_each(&mut due, AT_ONCE, Member::rebuild).await?;
    on_each(&mut due, usize::MAX, Member::publish).await?;
    Ok(Upgraded { servers: due.iter().map(Member::number).collect(), ..done })
}

/// Upgrades a pool of format 11.
async fn convert(
    Survey { members, map, .. }: Survey,
    unindexed: Unindexed,
) -> Result<Upgraded, ChangeError> {
    let (mut done, mut due): (Vec<_>, Vec<_>) =
        members.into_iter().partition(|it| matches!(it.stage, Stage::Done(_)));
    if let Some(older) = due.iter().find(|it| !matches!(it.stage, Stage::Converting(_))) {
        return Err(older.refusal(
            "was left out by the last upgrade; finish that with the previous release, correct the \
             node's --region, or give the server up with --lost",
        ));
    }
    format_11::convert(&mut due, &mut done, &map, unindexed).await?;
    Ok(Upgraded { servers: due.iter().map(Member::number).collect(), ..Upgraded::default() })
}

/// Works out each server's plan, and changes nothing.
async fn plans(
    survey: &mut Survey,
    done: &mut Upgraded,
) -> Result<BTreeMap<usize, Vec<u8>>, ChangeError> {
    let mut stocks = on_each(&mut survey.members, AT_ONCE, Member::take_stock).await?;
    let entries = stocks.iter_mut().flat_map(|it| std::mem::take(&mut it.entries));
    let shares = format_7::shares(entries.collect(), &survey.settings);
    if shares.values().any(|it| it.label.name == INDEXES) {
        return Err(ChangeError::Refused(format!(
            "this release keeps the name of group {INDEXES:?} for itself. Nothing was changed; with \
             the previous release, copy its parcels to another group and close it"
        )));
    }
    done.partly_lost
        .extend(shares.values().filter(|it| it.is_damaged).map(|it| it.label.name.clone()));
    let plans = survey.members.iter().zip(stocks).map(|(member, stock)| {
        let own = shares.range((member.number(), 0)..(member.number() + 1, 0));
        let shares = own.map(|(&(_, place), share)| (place, share.clone())).collect();
        let plan = Plan { map: survey.map.clone(), shares }.encode();
        match stock.obstacle {
            Some(obstacle) => Err(member.refusal(&obstacle)),
            None if plan.len() as u64 > stock.room => {
                Err(member.refusal("has too many groups; end some first"))
            }
            None => Ok((member.number(), plan)),
        }
    });
    plans.collect()
}

async fn on_each<T>(
    members: &mut [Member],
    at_once: usize,
    step: impl AsyncFn(&mut Member) -> Result<T, keelring_protocol::Fault>,
) -> Result<Vec<T>, ChangeError> {
    let steps = stream::iter(members).map(async |member| {
        let (server, address) = (member.number(), member.address.clone());
        step(member).await.map_err(|fault| ChangeError::Server { server, address, fault })
    });
    steps.buffered(at_once).try_collect().await
}
