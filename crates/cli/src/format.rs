//! `keelring format` makes every page of a server free.

use anyhow::{Result, anyhow, bail, ensure};
use keelring::admin::{self, Format};
use keelring::{Busy, Error, Invalid, Pool, Unusable};

use crate::flags::{ChosenServers, explain_wait, not_a_member};
use crate::nodes::check_distinct_nodes;
use crate::output::{pages_text, say, warn_of_missed};
use crate::parallel::at_once;
use crate::shape::{Reference, Shape, reference_geometry};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    servers: ChosenServers,
    /// Destroy a pool that is in use, or whatever else a region holds
    #[arg(long)]
    force: bool,

    #[command(flatten)]
    shape: Shape,
    // A benchmark then sees an aged pool. It is off by default, because it doubles the format's time.
    // See journal/80-a-benchmark-that-sees-uneven-traffic.md.
    /// Shuffle the page ids, as long use would. Benchmarks need this; nothing else gains from it
    #[arg(long, value_name = "SEED", hide = true)]
    shuffle: Option<u64>,
}

pub fn run(args: Args) -> Result<()> {
    args.shape.check()?;

    // No server is touched unless all are fit to be.
    let file = args.servers.pool.load()?;
    file.expect_operator()?;
    check_distinct_nodes(&file).map_err(|error| anyhow!("nothing was formatted: {error}"))?;
    let (now, servers) = args.servers.load()?;
    // The force is meant for one region, but a new pool would cost all the others too.
    ensure!(
        !(args.force && now.awaits_upgrade()) || servers.len() == now.pool.numbers().count(),
        "the pool awaits its upgrade; run `keelring upgrade`, or destroy all of it without --server"
    );
    let pool = now.pool;
    let reference = reference_geometry(&pool, &servers);
    let mut plans = args.plan(&pool, &servers, reference);
    // A wrong pool file, or a region that the wardens wait for, may be why they gave no answer.
    let is_unanswered = |plan: &Result<_>| {
        let error = plan.as_ref().err().and_then(|error| error.downcast_ref());
        matches!(error, Some(Error::Busy(Busy::Undecided) | Error::Invalid(Invalid::NoWarden)))
    };
    if plans.iter().any(is_unanswered) {
        let is_blank = |it: &Error| matches!(it, Error::Unusable { reason: Unusable::Blank, .. });
        now.missed.iter().filter(|it| !is_blank(it)).for_each(|it| eprintln!("warning: {it}"));
    } else if matches!(reference, Reference::Unknown) && !plans.iter().any(is_out_of_reach) {
        match args.shape.recall(&pool, servers[0]) {
            Ok(Reference::Unknown) => {}
            Ok(recalled) => plans = args.plan(&pool, &servers, recalled),
            Err(error) => plans.push(Err(error)),
        }
    }
    let plans = all(plans, "nothing was formatted")?;

    let report = |server, format: &Format| {
        let (pages, seats) = (format.geometry.pages, format.geometry.client_seats());
        say(format!("server {server}: {}, {seats} seats", pages_text(pages.into())));
    };
    let outcomes = match admin::format_all(&pool, &plans, report) {
        Ok(outcomes) => {
            outcomes.into_iter().zip(servers).map(|(it, at)| Ok(it.map(|()| at)?)).collect()
        }
        Err(error) => vec![Err(error.into())],
    };
    let formatted = all(outcomes, "those servers are refused until they are formatted again")?;
    let now = admin::configuration(&pool)?;
    if let Some((server, why)) = formatted.iter().find_map(|&at| Some((at, now.refusal(at)?))) {
        bail!("another format ran at the same time, and server {server} cannot be used: {why}");
    }
    if formatted.len() < pool.numbers().count() && now.missed.iter().any(is_silent) {
        warn_of_missed(&now);
    }
    for server in now.strangers(&file) {
        eprintln!("warning: {}", not_a_member(server, &file.servers[server]));
    }
    Ok(())
}

/// Whether a plan has failed for a reason that no other settings would mend.
fn is_out_of_reach<T>(plan: &Result<T>) -> bool {
    let error = plan.as_ref().err().and_then(|error| error.downcast_ref());
    matches!(
        error,
        Some(Error::NoAnswer { .. } | Error::Unusable { reason: Unusable::Refused(_), .. })
    )
}

fn is_silent(error: &Error) -> bool {
    matches!(error, Error::NoAnswer { .. })
}

impl Args {
    /// Each server's format, or what is in its way. An obstacle to all of them comes last.
    fn plan(
        &self,
        pool: &Pool,
        servers: &[usize],
        reference: Reference,
    ) -> Vec<Result<(usize, Format)>> {
        let mut plans = at_once(servers.iter().copied(), |server| {
            let geometry = self.shape.geometry(pool, server, reference)?;
            let shuffle = self.shuffle.map(|seed| seed.wrapping_add(server as u64));
            Ok((server, Format { geometry, shuffle, force: self.force }))
        });
        let formats = Vec::from_iter(plans.iter().flatten().copied());
        if formats.is_empty() {
            return plans;
        }
        match admin::check_formats(pool, &formats) {
            Ok(checks) => {
                for (plan, check) in plans.iter_mut().filter(|it| it.is_ok()).zip(checks) {
                    check.unwrap_or_else(|error| *plan = Err(self.advise(error)));
                }
            }
            Err(error) => plans.push(Err(error.into())),
        }
        plans
    }

    fn advise(&self, error: Error) -> anyhow::Error {
        let Error::Unusable { reason: Unusable::InUse(_), .. } = error else { return error.into() };
        let other_way = match self.servers.server {
            Some(_) => "destroy their pages with --force",
            None => "format only server N with --server N; --force alone destroys the whole pool",
        };
        anyhow!("{error}, or {other_way}")
    }
}

/// Every server's result, or every server's error.
fn all<T>(outcomes: Vec<Result<T>>, consequence: &str) -> Result<Vec<T>> {
    let (mut results, mut errors) = (Vec::new(), Vec::new());
    for outcome in outcomes {
        outcome.map_or_else(|error| errors.push(error), |result| results.push(result));
    }
    // The wardens give every server the same refusal.
    errors.dedup_by_key(|error| error.to_string());
    let errors: String =
        errors.into_iter().map(|error| format!("\n  {}", explain_wait(error))).collect();
    ensure!(errors.is_empty(), "{consequence}:{errors}");
    Ok(results)
}
