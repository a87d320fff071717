//! Turning a pool of format 7, 11 or 12 into today's format, in place and by the four verbs.
//!
//! Today's nodes serve the old regions. They admit no client of the old release, and today's clients refuse
//! the old format, so nobody else uses the pool. Parts and pages stay where they are, under the same format's
//! id, so every reference stays valid. All servers finish a step before any begins the next.
//!
//! 1. Read the servers and the old wardens' logs, work out a *plan* for each server, and claim them all.
//! 2. Store each plan. Every plan describes the whole pool too.
//! 3. Rebuild each server from its plan. Once any has begun that, a later run goes by the stored plans, and needs no log.
//! 4. Hand the pool to the new wardens, whose log has never had one.
//! 5. Publish each server.
//! 6. Tell the wardens that the jobs may return. Until then no keep time runs.
//!
//! Only the module `old` reads old bytes, and only `convert` turns its types into today's.
//! See `journal/900-one-upgrade-for-three-formats.md`.

mod convert;
mod marks;
mod old;
mod plan;
mod planning;
mod steps;
mod survey;
mod wardens;

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use keelring_protocol::admin::{ChangeError, Operator};
use keelring_protocol::council::WardenList;
use keelring_protocol::{Fault, planted};

pub use convert::upgraded_geometry;
pub use old::log::Log;
use plan::Plan;
use steps::Job;
use survey::{Member, Stage, Survey};
pub use wardens::fetch_log;

/// So many servers are read or rebuilt at once. More would hold up each other's sessions.
const AT_ONCE: usize = 4;

/// What the operator has chosen. Only `lost` and `wardens` matter once a server is being rebuilt.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The new wardens.
    pub wardens: WardenList,
    /// The servers whose memory is gone.
    pub lost: Vec<usize>,
    /// Every server's lease. Otherwise one of 4 s becomes today's default, and any other stays.
    pub lease: Option<Duration>,
    /// Whether to go on although an old voter's log is missing or out of date. Every group is then partly lost.
    pub may_lack_logs: bool,
    /// What to do without an index of format 11.
    pub unindexed: Unindexed,
}

/// What an upgrade does with the moved parts of format 11 whose index cannot be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Unindexed {
    /// It fails.
    #[default]
    Refuse,
    /// It keeps them all, although some may have been freed.
    Keep,
}

/// What a run has done.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Upgraded {
    /// The servers whose upgrade it has finished.
    pub servers: Vec<usize>,
    /// The groups that are partly lost.
    pub partly_lost: BTreeSet<String>,
    /// Whether a lost server may have had the only trace of a group. Every new group is then partly lost too.
    pub has_untold_loss: bool,
    /// The lost servers that are still members.
    pub absent: Vec<usize>,
}

/// Upgrades every server of the pool, or finishes that. `logs` gives the old wardens' logs, once the new ones have a leader.
///
/// # Errors
///
/// Fails if a server cannot be used that is not lost, if the wardens have no leader, if a log is missing, or if another
/// upgrade is running. Running this again is safe.
pub async fn upgrade(
    operator: &Operator<'_>,
    options: &Options,
    logs: impl AsyncFn() -> Vec<Log>,
) -> Result<Upgraded, ChangeError> {
    let done = convert_all(operator, options, logs).await?;
    wardens::report_the_end(operator).await;
    Ok(done)
}

/// Steps 1 to 5.
async fn convert_all(
    operator: &Operator<'_>,
    options: &Options,
    logs: impl AsyncFn() -> Vec<Log>,
) -> Result<Upgraded, ChangeError> {
    let mut done = Upgraded::default();
    let mut survey = Survey::take(operator, &options.lost, &[]).await?;
    if survey.members.iter().all(|it| matches!(it.stage, Stage::Done(_))) {
        return Ok(done);
    } else if !survey.has_done() {
        wardens::expect_a_leader(operator, &options.wardens).await?;
        operator.expect_obeyed().await?;
        operator.expect_current_wardens().await?;
    }
    if survey.decided().is_some() && !planted!("upgrade-plans-twice") {
        let jobs = stored_jobs(&survey).await?;
        on_each(&jobs, usize::MAX, async |it| it.claim().await).await?;
        finish(operator, &survey, &jobs, options, &mut done).await?;
        if jobs.iter().filter(|it| it.member.old().is_some()).count()
            == survey.members.iter().filter_map(Member::old).count()
        {
            return Ok(done);
        }
        survey = Survey::take(operator, &options.lost, &[]).await?;
    } else if !survey.has_done() {
        survey = Survey::take(operator, &options.lost, &logs().await).await?;
    }
    if survey.decided().is_some() && !planted!("upgrade-plans-twice") {
        return Err(ChangeError::Refused("another upgrade is running; run this again".into()));
    }
    wardens::expect_no_use(operator, &survey).await?;
    let mut plans = planning::plans(&mut survey, options).await?;
    let jobs = survey
        .members
        .iter()
        .filter_map(|it| Some(Job::new(it, plans.remove(&it.number())?, &survey.map)));
    let jobs = Vec::from_iter(jobs);
    if let Some(job) = jobs.iter().find(|it| !it.has_room()) {
        return Err(job.member.refusal(
            "has no room to note the pool's groups. Nothing was changed; end some groups first",
        ));
    }
    on_each(&jobs, usize::MAX, async |it| it.claim().await).await?;
    on_each(&jobs, AT_ONCE, async |it| it.prepare().await).await?;
    finish(operator, &survey, &jobs, options, &mut done).await.map(|()| done)
}

/// The jobs of the run that has begun to rebuild. A server that this run has given up is left for later.
async fn stored_jobs(survey: &Survey) -> Result<Vec<Job<'_>>, ChangeError> {
    let pool = survey.decided().map(|it| &it.pool);
    let jobs = on_each(&survey.members, AT_ONCE, async |member| {
        Ok(match &member.stage {
            Stage::Decided(plan) => Some(Plan::clone(plan)),
            Stage::Old(_) => Job::stored_plan(member).await?.filter(|it| Some(&it.pool) == pool),
            Stage::Done(_) => None,
        })
    });
    Ok(survey
        .members
        .iter()
        .zip(jobs.await?)
        .filter_map(|(member, plan)| Some(Job::new(member, plan?, &survey.map)))
        .collect())
}

/// Steps 3 to 5.
async fn finish(
    operator: &Operator<'_>,
    survey: &Survey,
    jobs: &[Job<'_>],
    options: &Options,
    done: &mut Upgraded,
) -> Result<(), ChangeError> {
    // No server is published before the wardens have the pool.
    let pool = jobs.first().and_then(|it| it.plan.pool.as_ref()).filter(|_| !survey.has_done());
    let map = pool.map_or_else(|| survey.map.clone(), |it| convert::map(&it.map, &options.wardens));
    on_each(jobs, AT_ONCE, async |it| it.rebuild(&map).await).await?;
    if let Some(pool) = pool {
        wardens::hand_over(operator, pool, &options.wardens).await?;
        let lost = pool
            .groups
            .values()
            .filter(|it| it.lost_on.is_some() && it.label.name != old::log_3::groups::INDEXES);
        done.partly_lost.extend(lost.map(|it| it.label.name.clone()));
        done.has_untold_loss = pool.forgotten_loss.is_some();
    }
    on_each(jobs, usize::MAX, async |it| it.publish().await).await?;
    wardens::greet(operator, jobs.iter().map(|it| it.member.number())).await;
    done.servers.extend(jobs.iter().map(|it| it.member.number()));
    done.absent =
        map.members().filter(|it| options.lost.contains(it) && !jobs.is_empty()).collect();
    Ok(())
}

impl AsRef<Member> for Member {
    fn as_ref(&self) -> &Member {
        self
    }
}

impl AsRef<Member> for Job<'_> {
    fn as_ref(&self) -> &Member {
        self.member
    }
}

/// Runs a step for each server, and gives the outcomes in their order.
async fn on_each<'a, S: AsRef<Member> + 'a, T>(
    servers: impl IntoIterator<Item = &'a S>,
    at_once: usize,
    step: impl AsyncFn(&'a S) -> Result<T, Fault>,
) -> Result<Vec<T>, ChangeError> {
    let steps = stream::iter(servers).map(async |it| {
        let (server, address) = (it.as_ref().number(), it.as_ref().address.clone());
        step(it).await.map_err(|fault| ChangeError::Server { server, address, fault })
    });
    steps.buffered(at_once).try_collect().await
}
