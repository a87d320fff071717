//! `keelring limit` shows and sets the most pages that a client may hold.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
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
    /// Set each limit that the pool file has, and name those that came only from another file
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
        None if !now.has_every_limit => bail!(
            "the servers' copies of the settings are corrupt, and may have lost limits. Run \
             `keelring limit --restore`, or set a limit"
        ),
        None => Ok(now),
    }
}

/// Fails if the pool was formatted with limits that this file lacks. Either file may be the older one,
/// since each records only its own user's changes, so only the operator can say whether they are wanted.
fn expect_no_other_files_limits(pool: &Pool) -> Result<()> {
    let settings = whole(admin::configuration(pool)?)?.settings;
    let others = settings.founding_limits().filter(|it| !pool.limits.contains_key(*it));
    let lines =
        String::from_iter(others.map(|it| format!("\n  keelring limit --unset --client '{it}'")));
    ensure!(
        lines.is_empty(),
        "this file's limits are set, but the pool was formatted with others too, which stay in force. \
         Keep them with `keelring limit --save`, or unset them:{lines}"
    );
    Ok(())
}

/// Sets the file's limits. If another command records a change meanwhile, we may have undone that
/// change with the file's older value, so we follow the file until it has stayed the same.
fn restore(file: &PoolFile) -> Result<keelring::Result<()>> {
    let (restored, unsaved) = (RefCell::new(BTreeMap::new()), Cell::new(None));
    let follow = || {
        let pool = file.load()?;
        let earlier = restored.replace(pool.limits.clone());
        for pattern in BTreeSet::from_iter(pool.limits.keys().chain(earlier.keys())) {
            let limit = pool.limits.get(pattern);
            if limit != earlier.get(pattern)
                && let Err(error) = in_force(admin::set_limit(&pool, pattern, limit.copied()))?
            {
                unsaved.set(Some(error));
            }
        }
        Ok(())
    };
    // This also makes a command that has yet to record its change look at the pool again.
    file.record(follow, |_, ()| ())?;
    expect_no_other_files_limits(&file.load()?)?;
    Ok(unsaved.take().map_or(Ok(()), Err))
}

pub fn run(args: Args) -> Result<()> {
    let pool = args.pool.load()?;
    let pattern = args.client.as_deref().unwrap_or(Settings::EVERY_CLIENT);
    let is_change = args.amount.is_some() || args.unset;
    ensure!(is_change || args.client.is_none(), "give --client an amount, or --unset");
    let mut saved = if args.restore { restore(&args.pool)? } else { Ok(()) };
    let limit = args.amount.map(|amount| amount.0);
    if is_change {
        saved = in_force(admin::set_limit(&pool, pattern, limit))?;
        // Only this limit is recorded, because the file may have others that the pool has lost.
        // Another command may have changed it again, so the pool's value counts if that can be had.
        let in_pool = Cell::new(limit);
        let latest = || {
            let now =
                saved.is_ok().then(|| whole(admin::configuration(&pool).ok()?).ok()).flatten();
            let find = |it: &Settings| it.limits().find(|(at, _)| *at == pattern).map(|it| it.1);
            in_pool.set(now.filter(|now| now.is_founded).map_or(limit, |now| find(&now.settings)));
            Ok(in_pool.get())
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
        // A restore that read the file before we recorded the change has not meant to undo it.
        let former = pool.limits.get(pattern).copied();
        ensure!(
            former.is_none() || former == limit || in_pool.get() != former,
            "another command, such as `limit --restore`, has put the former limit back meanwhile; \
             run this again"
        );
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
        let exceptions: BTreeMap<_, _> = exceptions.into_iter().collect();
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
