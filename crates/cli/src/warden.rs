//! `keelring warden` takes back the pages of clients that die, and decides with the other wardens.

mod list;

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Result;
use keelring::parts::Warden;
use keelring::{Error, Options, Pool, admin};
use keelring_warden::{Error as NotStarted, Place, Running, enrol};

use crate::flags::PoolFile;
use crate::metrics;
use crate::output::announce;
use crate::parallel::at_once;
use crate::signals::{serve_until, stop_signals};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    action: Option<list::Action>,
    #[command(flatten)]
    pool: PoolFile,
    // This lets Prometheus watch the pool. It is no gain in speed, and nothing was measured. It is off by
    // default, because the port asks for no key. Turn it on at an address that only your monitoring can
    // reach. See journal/57-strangers-at-the-ports.md.
    /// Serve Prometheus metrics here, such as 127.0.0.1:7410
    #[arg(long, value_name = "ADDR")]
    metrics: Option<SocketAddr>,
    /// Keep the warden's log here [default: under $STATE_DIRECTORY, or ~/.local/state/keelring]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Listen here for clients and wardens [default: the listed address that is this machine's, and is free]
    #[arg(long, value_name = "ADDR")]
    listen: Option<SocketAddr>,
    /// Which of the listed wardens this is, if that address is not this machine's own
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
}

pub fn run(args: Args) -> Result<()> {
    if let Some(action) = args.action {
        return list::run(action);
    }
    let signals = stop_signals()?;
    let pool = args.pool.load()?;
    pool.expect_operator()?;
    let warden = Arc::new(Warden::start(&pool, Options::default())?);
    check_admission(&pool)?;
    let place =
        Place { dir: args.dir, state: None, listen: args.listen, advertise: args.advertise };
    let enrolled = match enrol(warden.clone(), &place) {
        Err(error @ (NotStarted::NoDirectory | NotStarted::Directory(..)))
            if place.dir.is_none() =>
        {
            log::error!("this warden can neither hear clients nor decide yet: {error}");
            let warden = Arc::downgrade(&warden);
            std::thread::Builder::new().spawn(move || enrol_later(&warden, &place))?;
            None
        }
        outcome => Some(outcome?),
    };
    // The first look at a large pool takes a while, for which the other wardens must not wait.
    let url = args.metrics.map(|address| metrics::serve(address, &pool, warden.clone()));
    let metrics = url.transpose()?.map(|url| format!("; metrics at {url}"));
    let first_line = format!("watching pool {:?}{}", pool.name, metrics.unwrap_or_default());
    announce(enrolled.iter().fold(first_line, |first, it| format!("{first}\n{}", describe(it))))?;
    let (stop, stopped) = mpsc::channel::<()>();
    let watched = warden.clone();
    let watch = std::thread::Builder::new().spawn(move || {
        while stopped.recv_timeout(Duration::from_secs(1)) == Err(RecvTimeoutError::Timeout) {
            if !is_stranded(&watched, &pool, &args.pool) {
                continue;
            }
            // A restart could cost the wardens their majority, so the new servers' map comes first.
            if let Ok(now) = args.pool.configuration()
                && now.is_founded
            {
                watched.hear(&now.settings);
            }
            if is_stranded(&watched, &pool, &args.pool) {
                start_afresh("no known server answers, and the pool file has new ones");
            }
        }
    })?;
    let outcome = serve_until(signals);
    drop(stop);
    _ = watch.join();
    outcome
}

fn start_afresh(why: &str) {
    log::warn!("{why}; starting afresh");
    log::logger().flush();
    let mut words = std::env::args_os();
    let error =
        Command::new("/proc/self/exe").arg0(words.next().unwrap_or_default()).args(words).exec();
    log::error!("cannot start afresh: {error}");
}

fn describe(running: &Running) -> String {
    format!("listening on {}, with its log in {:?}", running.address, running.dir)
}

/// Tries until the machine has a directory that can be written.
fn enrol_later(warden: &Weak<Warden>, place: &Place) {
    let mut enrolled = None;
    loop {
        std::thread::sleep(Duration::from_secs(1));
        let Some(warden) = warden.upgrade() else { return };
        if enrolled.is_none() {
            enrolled = enrol(warden, place).ok();
            enrolled.iter().for_each(|it| log::warn!("this warden is now {}", describe(it)));
        }
    }
}

/// Whether the warden has missed the replacement of all its servers, or their move to other addresses.
fn is_stranded(warden: &Warden, first: &Pool, file: &PoolFile) -> bool {
    !warden.stats().servers.iter().any(|server| server.reachable)
        && file
            .load()
            .is_ok_and(|now| now.servers != first.servers && now.servers != warden.pool().servers)
}

/// A warden waits for servers that are down or blank. But if every server that answers refuses the
/// warden, its pool file is wrong. The warden must then fail, and not appear to be watching.
fn check_admission(pool: &Pool) -> keelring::Result<()> {
    let mut answers = at_once(pool.numbers(), |server| admin::greet(pool, server).map(drop));
    answers.retain(|answer| !matches!(answer, Err(Error::NoAnswer { .. })));
    answers.into_iter().reduce(Result::or).unwrap_or(Ok(()))
}
