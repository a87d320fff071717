//! `keelring upgrade` turns a pool of format 7, 11 or 12 into today's format, or commits a running pool's [next level](crate::levels).

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use keelring::parts::PoolReach;
use keelring::{Error, Key, Pool, Unusable, admin};
use keelring_upgrade::{Log, Options, Unindexed, Upgraded, fetch_log, upgrade};
use keelring_warden::WardenList;

use crate::flags::PoolFile;
use crate::init::list_wardens;
use crate::output::say;

#[derive(clap::Args)]
#[command(
    after_help = "For a running pool, first restart every node, warden and client with this release, one at a time.\n\n\
    For format 7, 11 or 12, stop the clients and the wardens. Restart each memory node with this release, \
    on the same --region and --size, and reboot nothing. Run this command with --warden on any one machine. \
    It writes the list into the pool file, and says where to copy that. Start the wardens there, on their old \
    directories, and run it again. Parcels, groups, limits and evictions stay, and all other pages come back. \
    If the command is interrupted, run it again. There is no way back."
)]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
    /// A warden's address from now on. Give one, three or five [default: those in the pool file]
    #[arg(long = "warden", value_name = "HOST:PORT")]
    wardens: Vec<String>,
    /// The directory of an old warden that is not on the new list, or a copy of it. May be repeated
    #[arg(long = "log", value_name = "DIR")]
    logs: Vec<PathBuf>,
    /// Every server's lease [default: as it was, but 30 in place of 4]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(4..=86_400))]
    lease_s: Option<u64>,
    /// Give this server and its parcels up, since its memory is gone for good. May be repeated
    #[arg(long, value_name = "N")]
    lost: Vec<usize>,
    /// Go on although an old warden's log is gone for good, and report every group as partly lost
    // This gains a way on when a voter's disk has died. It is off because a group that was closed may come back, and
    // every list then fails. Turn it on only if no copy of that disk exists. See journal/900-one-upgrade-for-three-formats.md.
    #[arg(long)]
    without_logs: bool,
    /// Keep the moved parcels whose index is gone for good, although a freed one may come back
    // This gains the moved parcels of format 11 that no index leads to. It is off because a freed parcel must never come
    // back. Turn it on only if every server with a copy of that index is lost, and losing those parcels is the greater
    // harm. See journal/bug-upgrade-freed-parcels-without-an-index.md.
    #[arg(long)]
    without_indexes: bool,
}

pub fn run(args: Args) -> Result<()> {
    args.pool.load()?.expect_operator()?;
    let now = args.pool.configuration()?;
    // A server that is converted late would keep the level from rising.
    let is_old = |it: &Error| {
        matches!(
            it,
            Error::Unusable { reason: Unusable::Version(11 | 12) | Unusable::Upgrading, .. }
        )
    };
    if crate::levels::can_rise(&now) && !now.missed.iter().any(is_old) {
        return crate::levels::raise(&now);
    }
    let copies = args.logs.iter().map(|dir| read_logs(dir)).collect::<Result<Vec<_>>>()?.concat();
    if !args.wardens.is_empty() {
        write_list(&args.pool, args.wardens)?;
    }
    let pool = args.pool.load()?;
    let options = Options {
        wardens: pool.wardens.clone(),
        lost: args.lost,
        lease: args.lease_s.map(Duration::from_secs),
        may_lack_logs: args.without_logs,
        unindexed: if args.without_indexes { Unindexed::Keep } else { Unindexed::Refuse },
    };
    let logs = async || [fetch_logs(&pool).await, copies.clone()].concat();
    let done = admin::run(&pool, async |operator| upgrade(operator, &options, &logs).await)?;
    warn(&done);
    say(match &done.servers[..] {
        [] => "every server has this release's format already".into(),
        servers => format!(
            "upgraded servers {servers:?}; run `keelring doctor`, and start the clients, whose pool files need no change"
        ),
    });
    Ok(())
}

/// A file that has a list keeps it, since its wardens may be running.
fn write_list(file: &PoolFile, given: Vec<String>) -> Result<()> {
    let (mut pool, path) = (file.load()?, file.path.display());
    let list = list_wardens(given, &pool.servers)?;
    let WardenList { addresses, .. } = &pool.wardens;
    if *addresses == list.addresses {
        return Ok(());
    }
    ensure!(
        addresses.is_empty(),
        "{path} lists the wardens {addresses:?} already; leave out --warden, or stop them and delete that line"
    );
    pool.wardens = list.clone();
    pool.check()?;
    // The wardens need this file anyway, and the clients keep theirs, which then cannot change the pool.
    file.update(|pool| {
        pool.wardens = list;
        pool.operator_key.get_or_insert_with(Key::generate);
    })?;
    say(format!("{path} now lists the wardens, and has the operator's key"));
    Ok(())
}

/// The logs in a directory, or in the state directory that has it. Those of this release have a number in their names.
fn read_logs(dir: &Path) -> Result<Vec<Log>> {
    let (mut logs, mut due) = (Vec::new(), vec![(dir.to_owned(), 0)]);
    while let Some((folder, depth)) = due.pop() {
        for entry in
            folder.read_dir().with_context(|| format!("cannot read {}", folder.display()))?
        {
            let path = entry?.path();
            let name = path.file_name().and_then(|it| it.to_str()?.strip_suffix(".redb"));
            if path.is_dir() && depth < 2 {
                due.push((path, depth + 1));
            } else if name.is_some_and(|it| !it.contains('-')) {
                let log = std::fs::read(&path)
                    .map_err(Into::into)
                    .and_then(|it| Log::read(&it).map_err(|why| anyhow!(why)));
                logs.push(log.with_context(|| format!("cannot read {}", path.display()))?);
            }
        }
    }
    ensure!(!logs.is_empty(), "{} has no log of an earlier release", dir.display());
    Ok(logs)
}

/// The old logs in the running wardens' directories. The upgrade says if it lacks one that it needs.
async fn fetch_logs(pool: &Pool) -> Vec<Log> {
    let (own, mut logs) = (pool.clone(), Vec::new());
    let reach = PoolReach::new(move || own.clone());
    for address in &pool.wardens.addresses {
        let file = fetch_log(&reach, address).await;
        match file.and_then(|it| (!it.is_empty()).then(|| Log::read(&it)).transpose()) {
            Ok(log) => logs.extend(log),
            Err(why) => eprintln!("warning: the warden at {address} has given no old log: {why}"),
        }
    }
    logs
}

fn warn(done: &Upgraded) {
    for name in &done.partly_lost {
        eprintln!("warning: group {name:?} may have lost parcels, and its lists will say so");
    }
    if done.has_untold_loss {
        eprintln!(
            "warning: a group that lay only on a lost server has left no trace, so every new group \
             counts as partly lost; once their jobs know, run `keelring group accept-loss`"
        );
    }
    for server in &done.absent {
        eprintln!(
            "warning: server {server} is still in the pool; format it, or else stop its node, \
             drain it, and remove it with --force --stopped"
        );
    }
}
