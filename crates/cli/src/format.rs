//! `keelring format`

use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use keelring::admin::{self, Format, Geometry};
use keelring::{Error, PAGE_SIZE, Pool, Unusable};

use crate::common::{Servers, at_once, check_distinct_nodes, grouped, say};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    servers: Servers,
    /// Destroy a pool that is in use, or whatever else a region holds
    #[arg(long)]
    force: bool,
    /// Pages on each server [default: as many as fit]
    #[arg(long, value_name = "N")]
    pages: Option<u32>,
    /// The most clients, counting dead ones that are still in quarantine [default: 4096]
    #[arg(long, value_name = "N")]
    seats: Option<u32>,
    /// Page ids in a slot [default: 1024, or fewer on a small server]
    #[arg(long, value_name = "N")]
    batch: Option<u32>,
    /// Independent rings on each server [default: 8]
    #[arg(long, value_name = "N")]
    lanes: Option<u32>,
    /// The textbook ring: one lane, and one page id a slot
    #[arg(long, conflicts_with_all = ["batch", "lanes"])]
    plain: bool,
    /// How long a silent client keeps its pages [default: 4]
    #[arg(long, value_name = "SECONDS")]
    lease_s: Option<u64>,
    /// How long a dead client's seat rests before it is used again [default: 30]
    #[arg(long, value_name = "SECONDS")]
    quarantine_s: Option<u64>,
    /// Shuffle the page ids, as long use would. Benchmarks need this; nothing else gains from it
    #[arg(long, value_name = "SEED")]
    shuffle: Option<u64>,
}

pub fn run(args: Args) -> Result<()> {
    let (pool, servers) = args.servers.load()?;
    args.geometry(args.pages.unwrap_or(1)).check().map_err(|why| anyhow!(why))?;

    // No server is touched unless all are fit to be.
    check_distinct_nodes(&pool).map_err(|error| anyhow!("nothing was formatted: {error}"))?;
    let plans = at_once(servers, |server| Ok((server, args.plan(&pool, server)?)));
    let plans = all(plans, "nothing was formatted")?;
    let outcomes = at_once(plans, |(server, format)| {
        admin::format(&pool, server, &format)?;
        let Geometry { pages, seats, .. } = format.geometry;
        let size = ByteSize(u64::from(pages) * PAGE_SIZE as u64);
        say(format!("server {server}: {} pages ({size}), {seats} seats", grouped(pages.into())));
        Ok(())
    });
    all(outcomes, "those servers are refused until they are formatted again").map(drop)
}

impl Args {
    fn plan(&self, pool: &Pool, server: usize) -> Result<Format> {
        let offered = admin::greet(pool, server)?.region_len;
        let fitting = || Geometry::pages_fitting(offered, |pages| self.geometry(pages));
        let pages = self.pages.unwrap_or_else(fitting);
        ensure!(
            pages > 0,
            "server {server} offers {} and needs over {}; give it a larger --size, or use fewer --seats",
            ByteSize(offered),
            ByteSize(self.geometry(1).region_len())
        );
        let shuffle = self.shuffle.map(|seed| seed.wrapping_add(server as u64));
        let format = Format { geometry: self.geometry(pages), shuffle, force: self.force };
        match admin::check_format(pool, server, &format) {
            Err(error @ Error::Unusable { reason: Unusable::InUse(_), .. }) => {
                bail!("{error}, or destroy their pages with --force")
            }
            outcome => Ok(outcome.map(|()| format)?),
        }
    }

    fn geometry(&self, pages: u32) -> Geometry {
        let base = if self.plain { Geometry::plain(pages) } else { Geometry::new(pages) };
        Geometry {
            seats: self.seats.unwrap_or(base.seats),
            batch: self.batch.unwrap_or(base.batch),
            lanes: self.lanes.unwrap_or(base.lanes),
            lease: self.lease_s.map_or(base.lease, Duration::from_secs),
            quarantine: self.quarantine_s.map_or(base.quarantine, Duration::from_secs),
            ..base
        }
    }
}

/// Every server's result, or every server's error.
fn all<T>(outcomes: Vec<Result<T>>, consequence: &str) -> Result<Vec<T>> {
    let errors = outcomes.iter().filter_map(|outcome| outcome.as_ref().err());
    let errors: String = errors.map(|error| format!("\n  {error}")).collect();
    ensure!(errors.is_empty(), "{consequence}:{errors}");
    Ok(outcomes.into_iter().flatten().collect())
}
