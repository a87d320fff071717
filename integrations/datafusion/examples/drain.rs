//! Grabs pages until it has had so many different ones, or a time is up, and prints the count
//! and the seconds.
//!
//! `scripts/datafusion` takes this as the proof that a stopped engine's pages are back.

use std::collections::HashSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use keelring::{Client, Error};

#[derive(Parser)]
struct Args {
    pool: PathBuf,
    pages: usize,
    seconds: u64,
}

fn main() -> Result<()> {
    let (args, began) = (Args::parse(), Instant::now());
    let (client, mut pages) = (Client::open(&args.pool)?, Vec::new());
    while pages.len() < args.pages && began.elapsed().as_secs() < args.seconds {
        match client.grab_up_to(args.pages, Duration::from_millis(10), &mut pages) {
            Err(Error::Empty | Error::Busy(_)) => std::thread::sleep(Duration::from_millis(10)),
            outcome => _ = outcome?,
        }
    }
    let ids: HashSet<_> = pages.iter().map(|page| (page.server(), page.index())).collect();
    ensure!(ids.len() == pages.len(), "a page came twice");
    println!("{} {:.1}", ids.len(), began.elapsed().as_secs_f64());
    Ok(client.close()?)
}
