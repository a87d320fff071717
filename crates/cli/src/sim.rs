//! `keelring sim`

use std::io::Write;
use std::num::NonZero;

use anyhow::{Context, Result, ensure};
use keelring_sim::{Report, run_seed, run_seeds};

/// How much of a failure's trace is shown unasked.
const LAST_LINES: usize = 40;

#[derive(clap::Args)]
pub struct Args {
    /// How many seeds to run
    #[arg(long, default_value_t = 2000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Start no seed after one has failed
    #[arg(long)]
    fail_fast: bool,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// Run only this seed, and print all that happens
    #[arg(long, value_name = "SEED", exclusive = true)]
    trace: Option<u64>,
}

pub fn run(args: Args) -> Result<()> {
    if let Some(seed) = args.trace {
        let (outcome, mut out) = (run_seed(seed, true), std::io::stdout().lock());
        // A reader such as `head` may stop early.
        let _ = outcome.trace.iter().try_for_each(|line| writeln!(out, "{line}"));
        ensure!(outcome.violation.is_none(), "seed {seed} broke a promise");
        return Ok(());
    }

    let end = args.first_seed.checked_add(args.seeds).context("choose a lower --first-seed")?;
    let threads = args.threads.or(std::thread::available_parallelism().ok());
    let report = run_seeds(args.first_seed..end, threads.map_or(1, NonZero::get), args.fail_fast);
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        summarise(&report);
    }
    let Some(&seed) = report.failed_seeds.first() else { return Ok(()) };
    let trace = run_seed(seed, true).trace;
    eprintln!("The end of seed {seed}:");
    trace[trace.len().saturating_sub(LAST_LINES)..].iter().for_each(|line| eprintln!("{line}"));
    let failed = report.failed_seeds.len();
    anyhow::bail!("{failed} seeds broke a promise; `keelring sim --trace {seed}` tells the first")
}

fn summarise(report: &Report) {
    let Report { seeds, simulated_s, verbs, audits, grabbed, .. } = report;
    println!("{seeds} seeds, {simulated_s} s of simulated time");
    println!("{verbs} verbs, {grabbed} pages grabbed, {audits} audits of every page\n\nFaults");
    report.faults.iter().for_each(|(kind, count)| println!("{count:>12}  {kind}"));
    println!("\nRare paths");
    report.branches.iter().for_each(|(branch, count)| println!("{count:>12}  {branch}"));
    println!("\n{} seeds failed", report.failures.len());
    report.failures.iter().for_each(|(seed, how)| println!("{seed:>12}  {how}"));
}
