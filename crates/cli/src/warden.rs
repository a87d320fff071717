//! `keelring warden` takes back the pages of clients that die.

use std::net::SocketAddr;
use std::sync::Arc;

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
    serve_until(signals)
}

/// A warden waits for servers that are down or blank. But if every server that answers refuses the
/// warden, its pool file is wrong. The warden must then fail, and not appear to be watching.
fn check_admission(pool: &Pool) -> keelring::Result<()> {
    let mut answers = at_once(pool.numbers(), |server| admin::greet(pool, server).map(drop));
    answers.retain(|answer| !matches!(answer, Err(Error::NoAnswer { .. })));
    answers.into_iter().reduce(Result::or).unwrap_or(Ok(()))
}
