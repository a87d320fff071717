//! `keelring key` changes the pool's key while the pool runs, and writes the pool file for jobs.

mod currency;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keelring::admin::{self, KeyReport, NodeReport, Observer, SeatSnapshot, SeatState};
use keelring::{Error, Key, Level, Pool};

use self::currency::Currency;
use crate::flags::PoolFile;
use crate::output::{problem, say};
use crate::parallel::at_once;

/// How long running processes get to read their files and prove a key, before we ask the nodes.
const RELOAD_TIME: Duration = Duration::from_millis(1_200);

/// How long clients get to renew their leases after we have asked their node.
const RENEWAL_TIME: Duration = Duration::from_millis(600);

/// How long we wait for a client that is away. By then a warden has ended a killed process's lease.
const ABSENCE_TIME: Duration = Duration::from_secs(6);

/// What a passing check leaves open. On the servers, such a client looks just like one that has exited.
const UNSEEN: &str = "A client that is paused or cut off, and has no lease, cannot be seen from here. \
    It keeps the keys of its own pool file.";

/// Within this time a running client answers a warden that asks for its keys.
const REDIAL_TIME: Duration = Duration::from_secs(6);

/// The operator's file can change the pool, so no advice may send it to every client unawares.
const FOR_JOBS: &str =
    "Clients that have a file from `keelring key for-jobs` get a fresh one of those instead.";

#[derive(clap::Args)]
#[command(after_help = "To change the key, run `add`, copy the pool file to every machine, run \
    `retire`, and copy the file again. Nothing needs a restart.")]
pub struct Args {
    #[command(subcommand)]
    step: KeyAction,
}

#[derive(clap::Subcommand)]
enum KeyAction {
    /// Put a new key and a new operator's key in the pool file, beside the old ones
    Add {
        #[command(flatten)]
        pool: PoolFile,
        /// Do not ask the pool whether this file is current. An outdated file would lock the clients out
        #[arg(long)]
        force: bool,
    },
    /// Write a copy of the pool file with which clients can use the pool, but cannot change it
    ForJobs {
        #[command(flatten)]
        pool: PoolFile,
        /// Where to write it
        #[arg(value_name = "FILE")]
        copy: PathBuf,
    },
    /// Show which nodes, wardens and connected clients lack the newest key, or accept a retired one
    Status {
        #[command(flatten)]
        pool: PoolFile,
    },
    /// Take the old keys out of the pool file, once no node, warden or connected client needs them
    Retire {
        #[command(flatten)]
        pool: PoolFile,
        /// How long to wait for the last node or client to have the new key
        #[arg(long, value_name = "SECONDS", default_value_t = 5)]
        wait_s: u64,
        /// Go on even so. Clients that have only the old key will lose their pages
        #[arg(long)]
        force: bool,
    },
}

pub fn run(args: Args) -> Result<()> {
    match args.step {
        KeyAction::Add { pool, force } => add(&pool, force),
        KeyAction::ForJobs { pool, copy } => write_for_jobs(&pool, &copy),
        KeyAction::Status { pool } => {
            let (lines, is_ready) = examine(&pool.load()?)?;
            say(lines);
            ensure!(is_ready, "not everybody has the keys of this pool file");
            say(UNSEEN);
            Ok(())
        }
        KeyAction::Retire { pool, wait_s, force } => {
            retire(&pool, Duration::from_secs(wait_s), force)
        }
    }
}

fn write_for_jobs(pool_file: &PoolFile, copy: &Path) -> Result<()> {
    let (pool, file, path) = (pool_file.load()?, pool_file.path.display(), copy.display());
    pool.expect_operator()?;
    let is_earlier_copy =
        |it: Pool| it.expect_operator().is_err() && (&it.name, it.id) == (&pool.name, pool.id);
    ensure!(
        !copy.exists() || Pool::load(copy).is_ok_and(is_earlier_copy),
        "{path} exists, and is not this pool's file for jobs; choose another name"
    );
    // A new pool's file for jobs may be written before any node runs.
    Currency::of(pool_file)?.expect_no_retired_key()?;
    if pool.operator_key.is_none() {
        pool_file.update(|pool| _ = pool.operator_key.get_or_insert_with(Key::generate))?;
        say(format!(
            "{file} now has an operator's key. Copy it to every warden and operator, and run `keelring key status`."
        ));
    }
    match copy.exists() {
        true => pool.for_jobs().save(copy)?,
        false => pool.for_jobs().save_new(copy)?,
    }
    say(format!(
        "Wrote {path}, with which no command changes the pool. Whoever can read it still has all of the pool's memory."
    ));
    Ok(())
}

fn add(pool_file: &PoolFile, force: bool) -> Result<()> {
    pool_file.load()?.expect_operator()?;
    let file = pool_file.path.display();
    if !force {
        let currency = Currency::of(pool_file)?;
        currency.expect_no_retired_key()?;
        currency.expect_no_less_tls()?;
        currency.expect_proof()?;
    }
    let now = pool_file.configuration()?;
    // A process of level 13 cannot read a file that has two operator's keys.
    let may_have_two = now.is_founded && now.settings.level() >= Level(14);
    let add_keys = |pool: &mut Pool| {
        if pool.old_key.is_none() {
            pool.old_key = Some(std::mem::replace(&mut pool.key, Key::generate()));
            if pool.operator_key.is_some() && may_have_two {
                pool.old_operator_key = pool.operator_key.replace(Key::generate());
            }
            pool.wardens.advance(now.settings.wardens());
        }
    };
    if pool_file.update(add_keys)? {
        say(format!("{file} now has a new key. The old key is still valid."));
    } else {
        say(format!("{file} has a new key already."));
    }
    if !now.is_founded {
        say(
            "The operator's key stays the same, since no server shows that the pool has level 14. To replace it, \
             change the key again while the pool runs.",
        );
    } else if !may_have_two {
        say(
            "The operator's key stays the same, since only a pool of level 14 can replace it; see `keelring upgrade`.",
        );
    }
    say("Copy the file to every server, warden and client, and then run `keelring key retire`.");
    say(FOR_JOBS);
    Ok(())
}

fn retire(pool_file: &PoolFile, wait: Duration, force: bool) -> Result<()> {
    let (pool, file, started) = (pool_file.load()?, pool_file.path.display(), Instant::now());
    pool.expect_operator()?;
    let currency = Currency::of(pool_file)?;
    if !force {
        currency.expect_no_less_tls()?;
    }
    if pool.old_key.is_none() {
        say(format!("{file} has no old key.\n{}", examine(&pool)?.0));
        return Ok(());
    }
    loop {
        let (lines, is_ready) = examine(&pool)?;
        if is_ready || started.elapsed() >= wait {
            say(lines);
            ensure!(
                is_ready || force,
                "the old key is still needed; copy {file} to those machines, and run this again. {FOR_JOBS}"
            );
            break;
        }
    }
    pool_file.update(|now| {
        if now.old_key == pool.old_key {
            (now.old_key, now.old_operator_key) = (None, None);
        }
    })?;
    say(format!(
        "{file} now has only the new key. Copy it to every machine again: a process accepts the old \
         key until it has this file. `keelring key status` shows when no node, warden or connected \
         client does. {UNSEEN} {FOR_JOBS}"
    ));
    Ok(())
}

/// A line for each server, and whether every node and every connected process has our newest key.
/// If we have no old key, they must have none either, and each warden must be heard to that effect.
/// The wardens must have our operator's key too.
fn examine(pool: &Pool) -> Result<(String, bool)> {
    let now = admin::configuration(pool)?;
    let asked = admin::request_key_reload(pool);
    // A pool with no formatted server has no clients to ask.
    if let (Err(error), true) = (asked, now.is_founded) {
        eprintln!("warning: the clients were not asked to read their keys again: {error}");
    }
    let (now, is_retired) = (now.pool, pool.old_key.is_none());
    std::thread::sleep(RELOAD_TIME);
    let mut newest_only = now.clone();
    newest_only.old_key = None;
    let mut findings = at_once(now.numbers(), |server| {
        let (finding, is_ready) = match admin::node_report(&newest_only, server) {
            Ok(report) if is_retired && report.has_old_key && report.shares_newest_key => {
                ("its node still accepts the old key".into(), false)
            }
            Ok(report) => match describe(&report) {
                (_, true) if report.has_old_key || is_retired => {
                    examine_seats(&newest_only, server)
                        .unwrap_or_else(|error| (problem(&error), false))
                }
                verdict => verdict,
            },
            Err(_) if admin::node_report(&now, server).is_ok() => {
                ("its node has only the old key".into(), false)
            }
            Err(error) => (problem(&error), false),
        };
        (format!("server {server} ({}): {finding}", now.servers[server]), is_ready)
    });
    for (address, answer) in admin::warden_keys(&now)? {
        let flaw = match answer {
            Ok(Some(theirs)) => flaw_of_warden(&now, theirs).map(String::from),
            Err(error) if is_retired => Some(format!("may still accept an old key: {error}")),
            // The nodes know the pool's key of a warden that runs, since it has sessions.
            Ok(None) | Err(_) => None,
        };
        findings.extend(flaw.map(|flaw| (format!("warden {address} {flaw}"), false)));
    }
    if !findings.iter().any(|(_, is_ready)| !is_ready) {
        findings.extend(examine_pleaders(&now)?.map(|finding| (finding, false)));
    }
    let (lines, ready): (Vec<_>, Vec<_>) = findings.into_iter().unzip();
    Ok((lines.join("\n"), !ready.contains(&false)))
}

/// What keeps a warden from having the keys of our file.
fn flaw_of_warden(pool: &Pool, theirs: KeyReport) -> Option<&'static str> {
    let ours = KeyReport::from(pool.keyring().keys());
    let is_for_jobs = pool.expect_operator().is_err();
    if theirs.newest != ours.newest {
        Some("has another newest key than this file")
    } else if theirs.old.is_some() && ours.old.is_none() {
        Some("still accepts the old key")
    } else if theirs.operator.is_none() && (ours.operator.is_some() || is_for_jobs) {
        Some("lacks the operator's key, and obeys everybody")
    } else if theirs.operator != ours.operator && !is_for_jobs {
        Some("has another operator's key than this file")
    } else {
        None
    }
}

/// The wardens still know a paused client that has lost its sessions and its leases.
fn examine_pleaders(pool: &Pool) -> Result<Option<String>> {
    let started = Instant::now();
    loop {
        let stale = Vec::from_iter(admin::stale_keys(pool)?.iter().map(ToString::to_string));
        if stale.is_empty() {
            return Ok(None);
        } else if started.elapsed() > REDIAL_TIME {
            return Ok(Some(format!(
                "clients at {} may still need or trust the old key; wake them or end them if they are paused",
                stale.join(", ")
            )));
        }
        std::thread::sleep(RENEWAL_TIME);
    }
}

/// The seats that clients have on a server. A server that nobody can use has none.
fn seats(pool: &Pool, server: usize) -> keelring::Result<Vec<SeatSnapshot>> {
    let is_clients = |at: &SeatSnapshot| matches!(at.state, SeatState::Live | SeatState::Resuming);
    match Observer::connect(pool, server).and_then(|mut observer| observer.snapshot()) {
        Ok(snapshot) => Ok(snapshot.seats.into_iter().filter(is_clients).collect()),
        Err(Error::Unusable { .. }) => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}

/// A node knows only its open sessions. So we ask it until each client that has a seat now has been
/// in one of its reports, or has lost that seat.
fn examine_seats(pool: &Pool, server: usize) -> keelring::Result<(String, bool)> {
    let (mut absent, started) = (seats(pool, server)?, Instant::now());
    loop {
        let verdict = describe(&admin::node_report(pool, server)?);
        if !verdict.1 || absent.is_empty() {
            return Ok(verdict);
        } else if started.elapsed() > ABSENCE_TIME {
            return Ok((describe_absence(&absent), false));
        }
        let after = seats(pool, server)?;
        std::thread::sleep(RENEWAL_TIME);
        // A seat's generation changes with its session. So a later renewal in the same generation shows
        // that the session was open when the node answered.
        let is_absent = |now: &SeatSnapshot| {
            let is_same = |other: &&SeatSnapshot| (other.seat, other.id) == (now.seat, now.id);
            absent.iter().find(is_same).is_some_and(|before| {
                let has_renewed =
                    after.iter().find(is_same).is_some_and(|it| it.heartbeat != now.heartbeat);
                !has_renewed || now.generation != before.generation
            })
        };
        absent = seats(pool, server)?.into_iter().filter(is_absent).collect();
    }
}

fn describe_absence(absent: &[SeatSnapshot]) -> String {
    let names = BTreeSet::from_iter(absent.iter().map(|seat| &*seat.name));
    format!(
        "{} processes that have a lease were away, so their key is unknown, and they may need the old one: \
         {}. If they are dead, a warden ends their leases",
        absent.len(),
        Vec::from_iter(names).join(", ")
    )
}

fn describe(report: &NodeReport) -> (String, bool) {
    let mut peers: Vec<_> = report.old_key_peers.iter().map(ToString::to_string).collect();
    peers.sort();
    peers.dedup();
    let from = peers.join(", ");
    match report.old_key_users {
        _ if !report.shares_newest_key => ("its node has a newer key than this file".into(), false),
        0 if !report.has_old_key => ("accepts only the newest key".into(), true),
        users if !report.has_old_key => {
            (format!("{users} wardens or clients still accept the old key, at {from}"), false)
        }
        0 => ("accepts both keys, and no connected process needs the old one".into(), true),
        users => {
            (format!("accepts both keys, and {users} processes need the old one, at {from}"), false)
        }
    }
}
