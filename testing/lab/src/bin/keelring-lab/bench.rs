//! `keelring-lab bench`: runs a workload, on this machine or as one of many.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use keelring_lab::machines::{self, Declared, Job, Share};
use keelring_lab::{Progress, Report, Workload, catch_interrupts};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    many_machines: Option<ManyMachines>,
    #[command(flatten)]
    workload: WorkloadArgs,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum ManyMachines {
    /// Run this machine's share of the clients against an existing pool
    Share {
        #[command(flatten)]
        job: JobArgs,
        /// This machine's number, from 0
        #[arg(long, value_name = "N")]
        machine: u32,
        /// How many machines there are
        #[arg(long, value_name = "N")]
        machines: u32,
        /// When to begin measuring, in seconds since 1970; leave time to fill and warm up
        #[arg(long, value_name = "UNIX_TIME")]
        start_at: f64,
        /// Put neighbouring clients on different machines, so that a workload's hot clients are too
        #[arg(long)]
        spread: bool,
        /// After the load, drain the pool together with the other machines for this long, and count every page
        #[arg(long = "count-after", value_name = "SECONDS")]
        count_after_s: Option<u32>,
    },
    /// Account for every page of the pool, after all shares have ended
    Drain(JobArgs),
    /// Check the records of the shares and the drain as one run
    Merge {
        /// The records, of which some may be missing or cut short
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// A file that declares the faults that were caused from outside
        #[arg(long, value_name = "FILE")]
        faults: Option<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(clap::Args)]
struct WorkloadArgs {
    /// A workload file [default: Tidewell's peak, scaled to this machine]
    #[arg(value_name = "WORKLOAD.toml")]
    file: Option<PathBuf>,
    /// Lay another workload file over the first, as in `step.toml --with crashes.toml`
    #[arg(long, value_name = "FILE", requires = "file")]
    with: Vec<PathBuf>,
    /// Keep the workload's fleet and rate, and let the seed draw its traffic and faults
    #[arg(long)]
    random: bool,
    /// What the workers call [default: the workload's choice, which is usually rust]
    #[arg(long, value_enum)]
    via: Option<Via>,
    /// Measure for this long instead
    #[arg(long, value_name = "N")]
    seconds: Option<u32>,
    /// Use this seed instead
    #[arg(long, value_name = "N")]
    seed: Option<u32>,
    /// Change one key of the workload, as in `--set pool.batch=256`
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Via {
    /// The Rust library
    Rust,
    /// libkeelring.so; `--set clients.library='"PATH"'` names another build's
    C,
    /// Redis as the allocator
    Redis,
    /// An allocator that does nothing, which shows what the machine itself misses
    Nothing,
    /// One shared counter, which refuses only what the pool lacks
    Perfect,
}

impl Via {
    fn settings(self) -> String {
        let (interface, is_redis) = match self {
            Self::Rust => ("rust", false),
            Self::C => ("c", false),
            Self::Redis => ("rust", true),
            Self::Nothing => ("nothing", false),
            Self::Perfect => ("perfect", false),
        };
        format!("clients.interface='{interface}'\npool.redis={is_redis}")
    }
}

#[derive(clap::Args)]
struct JobArgs {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The pool file
    #[arg(long, value_name = "FILE", env = "KEELRING_POOL")]
    pool: PathBuf,
    /// A new file for this machine's record
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
}

#[derive(clap::Args)]
struct Output {
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    /// Also write what clients saw, and the faults, as JSON
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    // A merge has nothing to tidy up, and never looks for an interrupt.
    if !matches!(args.many_machines, Some(ManyMachines::Merge { .. })) {
        catch_interrupts()?;
    }
    match args.many_machines {
        None => {
            let report = keelring_lab::run(
                &std::env::current_exe()?,
                &args.workload.load()?,
                &mut progress_bar(),
            )?;
            args.output.print(&report)
        }
        Some(ManyMachines::Share { job, machine, machines, start_at, spread, count_after_s }) => {
            job.run(|job| {
                machines::share(
                    job,
                    Share { machine, machines, start_at, spread, count_after_s },
                    &mut progress_bar(),
                )
            })
        }
        Some(ManyMachines::Drain(job)) => {
            let missing = job.run(|job| machines::drain(job, &mut progress_bar()))?;
            ensure!(missing == 0, "{missing} pages did not turn up");
            println!("every page turned up");
            Ok(())
        }
        Some(ManyMachines::Merge { records, faults, output }) => {
            let declared = faults.as_deref().map(Declared::load).transpose()?.unwrap_or_default();
            output.print(&machines::merge(&records, &declared)?)
        }
    }
}

impl WorkloadArgs {
    fn load(&self) -> Result<Workload> {
        let files: Vec<_> = self.file.iter().chain(&self.with).collect();
        let workload = match files.is_empty() {
            true => Workload::for_this_machine(),
            false => Workload::compose(&files)?,
        };
        let mut settings = self.set.clone();
        settings.extend(self.via.map(Via::settings));
        settings.extend(self.seconds.map(|seconds| format!("seconds={seconds}")));
        settings.extend(self.seed.map(|seed| format!("seed={seed}")));
        let workload = workload.with(&settings)?;
        if self.random { workload.randomised() } else { Ok(workload) }
    }
}

impl JobArgs {
    fn run<T>(&self, work: impl FnOnce(Job<'_>) -> Result<T>) -> Result<T> {
        let (program, workload) = (&std::env::current_exe()?, &self.workload.load()?);
        work(Job { program, workload, pool_file: &self.pool, record_file: &self.record })
    }
}

impl Output {
    fn print(&self, report: &Report) -> Result<()> {
        let text = if self.json { serde_json::to_string(report)? } else { report.to_string() };
        writeln!(std::io::stdout(), "{text}")?;
        if let Some(path) = &self.history {
            std::fs::write(path, serde_json::to_vec(&report.history)?)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        ensure!(report.verdict.is_clean(), "promises were broken");
        Ok(())
    }
}

/// Draws on standard error if that is a terminal, and is wiped when dropped.
fn progress_bar() -> impl FnMut(Progress) {
    let style = ProgressStyle::with_template("{msg:<11} [{bar:40}] {percent:>3}% {elapsed:>4}")
        .expect("it is valid");
    let bar = ProgressBar::new(1000)
        .with_style(style.progress_chars("=> "))
        .with_finish(ProgressFinish::AndClear);
    move |Progress { phase, done }| {
        bar.set_position((done * 1000.0) as u64);
        bar.set_message(phase);
    }
}
