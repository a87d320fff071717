//! `keelring limit` shows and sets the most pages that a client, or a team of clients, may hold.

use std::collections::BTreeMap;
use std::str::FromStr;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use keelring::PAGE_SIZE;
use keelring::admin::{self, Limit, Settings};

use crate::flags::PoolFile;
use crate::output::{pages_text, say, table, warn_of_missed};

#[derive(clap::Args)]
#[command(after_help = "Running clients obey a new limit within about a second. A client that is \
    over its limit keeps its pages, and is refused more. Each process has the limit to itself, \
    even if it shares its name with others, so a runaway job needs --together. \
    The client's library enforces a limit, so it guards against \
    mistakes, not against a holder of the key who means harm. The wardens keep the limits, so a \
    change needs them.")]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
    /// A number of pages, a size such as 8GiB, or `unlimited` [default: only show the limits]
    #[arg(value_name = "AMOUNT")]
    amount: Option<Amount>,
    /// Make an exception for this name, or for all that start alike, as in 'sorter-*'
    #[arg(long, value_name = "NAME")]
    client: Option<String>,
    /// Bound the sum of those clients' pages and of their groups' parcels, which may lag by two seconds
    #[arg(long)]
    together: bool,
    /// Remove the default limit, or with --client, that exception
    #[arg(long, conflicts_with = "amount")]
    unset: bool,
    /// Replace the pool file's limits with the pool's
    #[arg(long, conflicts_with_all = ["amount", "client", "unset", "together"])]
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

pub fn run(args: Args) -> Result<()> {
    let pool = args.pool.load()?;
    let pattern = args.client.as_deref().unwrap_or(Settings::EVERY_CLIENT);
    let is_change = args.amount.is_some() || args.unset;
    ensure!(is_change || args.client.is_none(), "give --client an amount, or --unset");
    ensure!(is_change || !args.together, "give --together an amount, or --unset");
    let pages = |limit| if let Limit::Pages(pages) = limit { Some(pages) } else { None };
    let settings = if is_change {
        let limit = args.amount.map(|amount| amount.0);
        let now = match args.together {
            true => admin::set_team_limit(&pool, pattern, limit.and_then(pages))?,
            false => admin::set_limit(&pool, pattern, limit)?,
        };
        warn_of_missed(&now);
        now.settings
    } else {
        admin::decided_settings(&pool)?
    };
    if args.save {
        args.pool.record(
            || Ok(admin::decided_settings(&pool)?),
            |pool, now| {
                pool.limits = now.limits().map(|(at, it)| (at.into(), it)).collect();
                pool.teams = now.teams().map(|(at, it)| (at.into(), it.limit)).collect();
            },
        )?;
    }

    let teams = BTreeMap::from_iter(settings.teams().map(|(pattern, team)| (pattern, team.limit)));
    let limits = settings.limits().map(|(pattern, limit)| (pattern, pages(limit)));
    let (default, exceptions): (Vec<_>, Vec<_>) =
        limits.partition(|(pattern, _)| *pattern == Settings::EVERY_CLIENT);
    let default = default.first().and_then(|(_, pages)| *pages);
    if args.json {
        let exceptions: BTreeMap<_, _> = exceptions.into_iter().collect();
        let mut all = serde_json::json!({ "default": default, "exceptions": exceptions });
        if !teams.is_empty() {
            all["teams"] = serde_json::json!(teams);
        }
        say(all);
    } else {
        let rows = [("(default)", default)]
            .into_iter()
            .chain(exceptions)
            .map(|(name, pages)| vec![name.into(), pages.map_or("unlimited".into(), pages_text)]);
        let teams =
            teams.iter().map(|(name, pages)| vec![format!("{name} together"), pages_text(*pages)]);
        say(table(&["CLIENT", "LIMIT"], 1, rows.chain(teams)));
    }
    Ok(())
}
