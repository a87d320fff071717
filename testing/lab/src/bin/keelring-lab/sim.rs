//! `keelring-lab sim`

use std::io::Write;
use std::num::NonZero;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::builder::PossibleValuesParser;
use keelring::Policy;
use keelring_sim::{Load, Report, Suite};

/// How much of a failure's trace is shown unasked.
const LAST_LINES: usize = 40;

#[derive(clap::Args)]
pub struct Args {
    /// Random faults on tiny pools; every fault between every two verbs of one script; long and
    /// large runs; a crowd that fights for too few pages; several servers; or corrupted memory
    #[arg(long, default_value = "storms")]
    #[arg(value_parser = PossibleValuesParser::new(Suite::ALL.map(|(name, _)| name)))]
    suite: String,
    /// How many seeds to run [default: as many as the tests do]
    #[arg(long)]
    seeds: Option<u64>,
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
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "first_seed", "json"])]
    trace: Option<u64>,
    /// Instead, time the grabs that find the reserve empty, on a full-size server at its peak
    #[arg(long, conflicts_with_all = ["suite", "seeds", "first_seed", "trace"])]
    cold_grabs: bool,
}

pub fn run(args: Args) -> Result<()> {
    if args.cold_grabs {
        return cold_grabs(args.json);
    }
    let named = Suite::ALL.into_iter().find(|(name, _)| *name == args.suite);
    let (name, suite) = named.expect("only these names are parsed");
    if let Some(seed) = args.trace {
        let (outcome, mut out) = (suite.run(seed, true), std::io::stdout().lock());
        // A reader such as `head` may stop early.
        let _ = outcome.trace.iter().try_for_each(|line| writeln!(out, "{line}"));
        ensure!(outcome.violation.is_none(), "seed {seed} broke a promise");
        return Ok(());
    }

    let seeds = args.seeds.unwrap_or_else(|| suite.usual_seeds());
    let end = args.first_seed.checked_add(seeds).context("choose a lower --first-seed")?;
    let threads = args.threads.or(std::thread::available_parallelism().ok());
    let report =
        suite.run_all(args.first_seed..end, threads.map_or(1, NonZero::get), args.fail_fast);
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        summarise(&report);
    }
    let Some(&seed) = report.failed_seeds.first() else { return Ok(()) };
    let trace = suite.run(seed, true).trace;
    eprintln!("The end of seed {seed}:");
    trace[trace.len().saturating_sub(LAST_LINES)..].iter().for_each(|line| eprintln!("{line}"));
    let failed = report.failed_seeds.len();
    bail!("{failed} seeds broke a promise; see `keelring-lab sim --suite {name} --trace {seed}`")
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

/// With the shipped reserve hardly any grab is cold, so the load also runs with none.
fn cold_grabs(json: bool) -> Result<()> {
    let (load, shipped) = (Load::tidewell(), Policy::default());
    let measure = |policy| load.measure(policy).map_err(|violation| anyhow!("{violation}"));
    let Load { geometry, clients, round_trip, atomics_per_s, length, .. } = load;
    eprintln!(
        "Simulating {length:?} of one server: {} pages, 80% held by {clients} clients, \
         {round_trip:?} a round trip, {atomics_per_s} atomics/s. This takes a minute and 2 GiB.",
        geometry.pages
    );
    let (none, shipped) = (measure(shipped.with_reserve(Duration::ZERO))?, measure(shipped)?);
    if json {
        let report = serde_json::json!({ "simulated": true, "no_reserve": none, "shipped_reserve": shipped });
        println!("{report:#}");
        return Ok(());
    }
    for (title, found) in [("With no reserve", none), ("With the shipped reserve", shipped)] {
        let (rate, cold, all) = (found.pages_per_s / 1e6, found.cold_grabs, found.grabs);
        println!("\n{title} (SIMULATED): {rate:.2} M pages/s; {cold} of {all} grabs were cold");
        for (percent, wait) in found.wait_us {
            println!("{percent:>7}% of those within {wait:>5.1} us");
        }
        if let Some(share) = found.within_four_round_trips {
            println!("{:>7.3}% of those within four round trips", 100.0 * share);
        }
    }
    Ok(())
}
