//! The outsider's check of parcels, transfers and an operator's changes to a running pool.
//!
//! Client processes record their calls while clients, nodes and links fail, and while an operator
//! limits, evicts, adds, drains, removes and changes the key. The record is then judged. It runs the
//! `keelring` binary that lies beside it. See journal/runs/independent-check-of-the-client.md.

mod client;
mod director;
mod judge;
mod record;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;

use crate::api;

#[derive(clap::Args)]
pub struct Arguments {
    /// Picks the faults and their victims
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Check promise 7 instead: two copies, drains and repairs
    #[arg(long)]
    copies: bool,
    /// Check drains after an upgrade from format 7 instead
    #[arg(long, conflicts_with = "copies")]
    upgraded: bool,
    /// Judge the record that a run has kept in this directory, and run nothing
    #[arg(long, value_name = "DIRECTORY")]
    record: Option<PathBuf>,
    /// Be this client of a run
    #[arg(long, hide = true, requires = "pool")]
    client: Option<u16>,
    #[arg(long, hide = true)]
    pool: Option<PathBuf>,
}

pub fn run(
    Arguments { seed, copies, upgraded, record, client, pool }: Arguments,
) -> Result<ExitCode> {
    if let (Some(id), Some(pool)) = (client, pool) {
        client::run(&pool, id, copies)?;
        return Ok(ExitCode::SUCCESS);
    }
    if let Some(directory) = record {
        let passed = judge::report(&record::Record::read(&directory, copies)?);
        return Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    }
    let directory = tempfile::Builder::new().prefix("keelring-changes").tempdir_in("/dev/shm")?;
    let play = if copies { director::copies::play } else { director::play };
    let play = if upgraded { director::upgraded::play } else { play };
    let record = play(directory.path(), seed)?;
    let passed = judge::report(&record);
    if !passed {
        println!("The record is kept in {}", directory.keep().display());
    }
    println!("{} (through {}, seed {seed})", if passed { "PASS" } else { "FAIL" }, api::NAME);
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
