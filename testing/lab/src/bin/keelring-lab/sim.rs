//! `keelring-lab sim`

use std::io::Write;
use std::num::NonZero;

use anyhow::{Context, Result, bail, ensure};
use clap::builder::{PossibleValue, PossibleValuesParser};
use keelring_sim::{Model, Report, Scene, Suite};

use crate::model;

/// How much of a failure's trace is shown unasked.
const LAST_LINES: usize = 40;

#[derive(clap::Args)]
pub struct Args {
    /// A suite, or a scene such as leases/trains. --list names the scenes
    #[arg(long, default_value = "storms")]
    #[arg(value_parser = suites())]
    suite: String,
    /// How many seeds to run [default: as many as the tests do]
    #[arg(long)]
    seeds: Option<u64>,
    /// The first of them [default: the first that the tests run]
    #[arg(long)]
    first_seed: Option<u64>,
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
    /// Instead, list the suites and scenes, each with the number of seeds that the tests run
    #[arg(long, exclusive = true)]
    list: bool,
    /// Instead, time the grabs that find the reserve empty, on a full-size server at its peak
    #[arg(long, conflicts_with_all = ["suite", "seeds", "first_seed", "trace"])]
    cold_grabs: bool,
    /// Instead, measure the refill policy at Tidewell's shape under these kinds of traffic, or
    /// under all of them; the same --first-seed always gives the same figures
    #[arg(long, value_name = "CASE", num_args = 0..)]
    #[arg(value_parser = PossibleValuesParser::new(Model::cases().map(|(name, _)| name)))]
    #[arg(conflicts_with_all = ["suite", "seeds", "trace", "cold_grabs"])]
    model: Option<Vec<String>>,
    /// Instead, measure the policy on a nearly full pool, beside a perfect allocator: the cases whose names
    /// contain one of these texts, or all of them
    #[arg(long, value_name = "TEXT", num_args = 0..)]
    #[arg(conflicts_with_all = ["suite", "seeds", "trace", "cold_grabs", "model"])]
    full_pool: Option<Vec<String>>,
    /// Let one page of the model stand for this many; at 1, each case takes about 8 GiB
    #[arg(long, default_value_t = 8, requires = "model")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=256))]
    scale: u32,
}

/// The help describes the suites, and leaves out the hundreds of scenes.
fn suites() -> PossibleValuesParser {
    let suites = Suite::ALL.map(|(name, suite)| PossibleValue::new(name).help(suite.description()));
    let scenes = Scene::declared().into_iter().map(|it| it.name).chain(Scene::numbered_names());
    let scenes = scenes.map(|name| PossibleValue::new(name).hide(true));
    PossibleValuesParser::new(suites.into_iter().chain(scenes))
}

pub fn run(args: Args) -> Result<()> {
    let threads = args.threads.or(std::thread::available_parallelism().ok());
    let threads = threads.map_or(1, NonZero::get);
    if args.list {
        for Scene { name, seeds, .. } in Scene::names().filter_map(Scene::named) {
            writeln!(std::io::stdout(), "{name} {}", seeds.end - seeds.start)?;
        }
        return Ok(());
    } else if args.cold_grabs {
        return model::cold_grabs(args.json);
    } else if let Some(texts) = &args.full_pool {
        return model::full_pool(texts, args.first_seed.unwrap_or(0), threads, args.json);
    } else if let Some(names) = &args.model {
        return model::run(names, args.scale, args.first_seed.unwrap_or(0), threads, args.json);
    }
    let (name, suite) = (&args.suite, Scene::named(&args.suite).expect("only names are parsed"));
    if let Some(seed) = args.trace {
        let (outcome, mut out) = (suite.run(seed, true), std::io::stdout().lock());
        // A reader such as `head` may stop early.
        let _ = outcome.trace.iter().try_for_each(|line| writeln!(out, "{line}"));
        ensure!(outcome.violation.is_none(), "seed {seed} broke a promise");
        return Ok(());
    }

    let seeds = args.seeds.unwrap_or(suite.seeds.end - suite.seeds.start);
    let first = args.first_seed.unwrap_or(suite.seeds.start);
    let end = first.checked_add(seeds).context("choose a lower --first-seed")?;
    let report = suite.run_all(first..end, threads, args.fail_fast);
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
