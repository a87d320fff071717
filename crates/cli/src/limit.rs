//! `keelring limit` shows and sets the most pages that a client may hold.

use std::str::FromStr;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use keelring::admin::{self, Configuration, Limit, Settings};
use keelring::{PAGE_SIZE, Pool};

use crate::flags::PoolFile;
use crate::output::{in_force, pages_text, say, table};

#[derive(clap::Args)]
#[command(after_help = "Running clients obey a new limit within about a second. A client that is \
    over its limit keeps its pages, and is refused more. Each process has the limit to itself, \
    even if it shares its name with others. The client's library enforces it, so it guards against \
    mistakes, not against a holder of the key who means harm. A change is also written to the pool \
    file, from which `keelring format` restores it after a power cycle of the whole pool.")]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
    /// A number of pages, a size such as 8GiB, or `unlimited` [default: only show the limits]
    #[arg(value_name = "AMOUNT")]
    amount: Option<Amount>,
    /// Make an exception for this name, or for all that start alike, as in 'sorter-*'
    #[arg(long, value_name = "NAME")]
    client: Option<String>,
    /// Remove the default limit, or with --client, that exception
    #[arg(long, conflicts_with = "amount")]
    unset: bool,
    /// Set each limit that the pool file has, and unset those that came only from an older file
    #[arg(long, conflicts_with_all = ["amount", "client", "unset"])]
    restore: bool,
    /// Replace the pool file's limits with the pool's
    #[arg(long, conflicts_with_all = ["amount", "client", "unset", "restore"])]
    save: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Clone)]
struct Amount(Limit);

impl FromStr for Amount {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let has_unit = text.ends_with(char::is_alphabetic);
        let pages = match text.parse::<ByteSize>() {
            _ if text == "unlimited" => return Ok(Amount(Limit::Unlimited)),
            Ok(size) if has_unit => Some(size.as_u64() / PAGE_SIZE as u64),
            _ => text.parse().ok(),
        };
        let help = "give a number of pages, a size such as 8GiB, or `unlimited`";
        pages.map(|pages| Amount(Limit::Pages(pages))).ok_or(help)
    }
}

/// Fails unless enough servers have answered to show every confirmed limit.
fn whole(mut now: Configuration) -> Result<Configuration> {
    let has_answers = now.missed.len() < now.pool.numbers().count();
    match now.missed.pop().filter(|_| !now.has_every_limit) {
        Some(error) if has_answers => bail!(
            "the servers that answer may have missed a change of the limits, and {error}. Run this \
             again when more servers are back"
        ),
        Some(error) => Err(error.into()),
        None => Ok(now),
    }
}

pub fn run(args: Args) -> Result<()> {
    let pool = args.pool.load()?;
    let pattern = args.client.as_deref().unwrap_or(Settings::EVERY_CLIENT);
    let is_change = args.amount.is_some() || args.unset;
    ensure!(is_change || args.client.is_none(), "give --client an amount, or --unset");
    let mut saved = Ok(());
    for (pattern, &limit) in pool.limits.iter().filter(|_| args.restore) {
        saved = saved.and(in_force(admin::set_limit(&pool, pattern, Some(limit)))?);
    }
    if args.restore {
        let settings = whole(admin::configuration(&pool)?)?.settings;
        for pattern in settings.founding_limits().filter(|it| !pool.limits.contains_key(*it)) {
            saved = saved.and(in_force(admin::set_limit(&pool, pattern, None))?);
        }
    }
    let limit = args.amount.map(|amount| amount.0);
    if is_change {
        saved = in_force(admin::set_limit(&pool, pattern, limit))?;
        // Only this limit is recorded, because the file may have others that the pool has lost.
        // Another command may have changed it again, so the pool's value counts if that can be had.
        let latest = || {
            let now =
                saved.is_ok().then(|| whole(admin::configuration(&pool).ok()?).ok()).flatten();
            let find = |it: &Settings| it.limits().find(|(at, _)| *at == pattern).map(|it| it.1);
            Ok(now.filter(|now| now.is_founded).map_or(limit, |now| find(&now.settings)))
        };
        let record = |pool: &mut Pool, limit| match limit {
            Some(limit) => _ = pool.limits.insert(pattern.into(), limit),
            None => _ = pool.limits.remove(pattern),
        };
        if let Err(error) = args.pool.record(latest, record) {
            eprintln!(
                "warning: the change is in force, but would not outlast a power cycle: {error:#}"
            );
        }
    }
    if args.save {
        args.pool.record(
            || whole(admin::configuration(&pool)?),
            |pool, now| {
                pool.limits = now.settings.limits().map(|(at, it)| (at.into(), it)).collect()
            },
        )?;
    }
    let now = match whole(admin::configuration(&pool)?) {
        Ok(now) => now,
        Err(error) => return saved.map_err(Into::into).and(Err(error)),
    };

    let pages = |limit| if let Limit::Pages(pages) = limit { Some(pages) } else { None };
    let limits = now.settings.limits().map(|(pattern, limit)| (pattern, pages(limit)));
    let (default, exceptions): (Vec<_>, Vec<_>) =
        limits.partition(|(pattern, _)| *pattern == Settings::EVERY_CLIENT);
    let default = default.first().and_then(|(_, pages)| *pages);
    if args.json {
        let exceptions: std::collections::BTreeMap<_, _> = exceptions.into_iter().collect();
        say(serde_json::json!({ "default": default, "exceptions": exceptions }));
    } else {
        let rows = [("(default)", default)]
            .into_iter()
            .chain(exceptions)
            .map(|(name, pages)| vec![name.into(), pages.map_or("unlimited".into(), pages_text)]);
        say(table(&["CLIENT", "LIMIT"], 1, rows));
    }
    Ok(saved?)
}
