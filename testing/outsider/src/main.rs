//! A second check of Keelring's promises, by someone who read its documents and not its code.
//!
//! Real client processes record what they send and get back while clients, wardens, nodes and
//! links fail. The record is then held against each promise. See journal/runs/independent-check.md.

#[cfg_attr(feature = "c", path = "through_c/mod.rs")]
#[cfg_attr(not(feature = "c"), path = "through_rust.rs")]
mod api;
mod changes;
mod client;
mod director;
mod fleet;
mod judge;
mod plant;
mod process;
mod proxy;
mod record;
mod script;
mod shape;
mod spread;
mod witness;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;

/// Checks Keelring's promises from the outside. It runs the `keelring` binary that lies beside it.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Arguments {
    #[command(subcommand)]
    other: Option<OtherCheck>,
    /// How large a pool and fleet to run
    #[arg(default_value = "small")]
    size: shape::Size,
    /// What to put them through
    #[arg(long, value_delimiter = ',', default_value = "plenty,scarcity,famine")]
    acts: Vec<script::Act>,
    /// Picks the victims, and a storm's faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// With `--acts brief`: falsify the record once for each check, and fail unless it notices
    #[arg(long)]
    plant: bool,
    /// Spread the run over these hosts: four for the servers, and the rest for the clients. Start
    /// the same command on each within five minutes. The first prints the verdict
    #[arg(long, value_delimiter = ',', requires = "me", value_name = "HOSTS")]
    machines: Vec<String>,
    /// Which of those hosts this is, counted from 0
    #[arg(long, requires = "machines")]
    me: Option<usize>,
    /// Be this client of a run
    #[arg(long, hide = true, requires = "pool")]
    client: Option<u16>,
    #[arg(long, hide = true)]
    pool: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum OtherCheck {
    /// Check parcels, transfers and an operator's changes instead, in about three minutes
    Changes(changes::Arguments),
}

fn main() -> Result<ExitCode> {
    let Arguments { other, size, acts, seed, plant, machines, me, client, pool } =
        Arguments::parse();
    if let Some(OtherCheck::Changes(arguments)) = other {
        return changes::run(arguments);
    }
    if let (Some(id), Some(pool)) = (client, pool) {
        process::Rank::Ordinary.take();
        client::run(size.shape(), pool.parent().context("no run's directory")?, &pool, id)?;
        return Ok(ExitCode::SUCCESS);
    }
    let plan = format!("{size:?} {acts:?} {seed} {}", api::NAME);
    let share =
        me.map(|me| spread::Share::join(machines, me, &plan)).transpose()?.unwrap_or_default();
    let Some(record) = share.merge(director::play(size, &acts, seed, &share)?)? else {
        println!("The first machine has this machine's record, and prints the verdict.");
        return Ok(ExitCode::SUCCESS);
    };
    let verdict = judge::judge(&record);
    let checks_work = !plant || plant::all_are_caught(&record, &verdict);
    verdict.print(&record);
    let (word, code) = match (verdict.violations.is_empty(), checks_work) {
        (true, true) => ("PASS", ExitCode::SUCCESS),
        (true, false) => ("FAIL: a planted violation was missed", ExitCode::FAILURE),
        (false, _) => ("FAIL", ExitCode::FAILURE),
    };
    println!("{word} (through {}, seed {seed}, after {} s)", api::NAME, record.at(record::now()));
    Ok(code)
}
