//! `keelring warden` takes back the pages of clients that die.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use keelring::{Error, Options, Pool, Warden, admin};

use crate::flags::PoolFile;
use crate::metrics;
use crate::output::say;
use crate::parallel::at_once;
use crate::signals::{serve_until, stop_signals};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
    // This lets Prometheus watch the pool. It is no gain in speed, and nothing was measured. It is off by
    // default, because the port asks for no key. Turn it on at an address that only your monitoring can
    // reach. See journal/57-strangers-at-the-ports.md.
    /// Serve Prometheus metrics here, such as 127.0.0.1:7410
    #[arg(long, value_name = "ADDR")]
    metrics: Option<SocketAddr>,
}

pub fn run(args: Args) -> Result<()> {
    let signals = stop_signals()?;
    let pool = args.pool.load()?;
    let warden = Arc::new(Warden::start(&pool, Options::default())?);
    check_admission(&pool)?;
    let url = args.metrics.map(|address| metrics::serve(address, &pool, warden.clone()));
    let metrics = url.transpose()?.map(|url| format!("; metrics at {url}"));
    say(format!("watching pool {:?}{}", pool.name, metrics.unwrap_or_default()));
    let watched = Arc::downgrade(&warden);
    std::thread::Builder::new().spawn(move || {
        loop {
            std::thread::sleep(Duration::from_secs(1));
            if watched.upgrade().is_some_and(|warden| is_stranded(&warden, &pool, &args.pool)) {
                log::warn!(
                    "no known server answers, and the pool file has new ones; starting afresh"
                );
                let mut words = std::env::args_os();
                let error = Command::new("/proc/self/exe")
                    .arg0(words.next().unwrap_or_default())
                    .args(words)
                    .exec();
                log::error!("cannot start afresh: {error}");
            }
        }
    })?;
    serve_until(signals)
}

/// Whether the warden has missed the replacement of all its servers. It then starts afresh, and so believes
/// nothing that a new warden would not.
fn is_stranded(warden: &Warden, first: &Pool, file: &PoolFile) -> bool {
    !warden.stats().servers.iter().any(|server| server.reachable)
        && file.load().is_ok_and(|now| now.servers != first.servers)
}

/// A warden waits for servers that are down or blank. But if every server that answers refuses the
/// warden, its pool file is wrong. The warden must then fail, and not appear to be watching.
fn check_admission(pool: &Pool) -> keelring::Result<()> {
    let mut answers = at_once(pool.numbers(), |server| admin::greet(pool, server).map(drop));
    answers.retain(|answer| !matches!(answer, Err(Error::NoAnswer { .. })));
    answers.into_iter().reduce(Result::or).unwrap_or(Ok(()))
}
