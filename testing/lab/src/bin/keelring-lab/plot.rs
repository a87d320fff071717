//! `keelring-lab plot`

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use keelring_lab::plot::{Plot, Run};

#[derive(clap::Args)]
#[command(after_help = "Reports with the same label share a colour. By default, the label is the \
    workload's name. To give one label to many: `new=a.json b.json old=c.json d.json`.")]
pub struct Args {
    kind: Kind,
    /// What `keelring-lab bench --json` printed. A label also holds for the reports after it
    #[arg(required = true, value_name = "[LABEL=]REPORT.json")]
    reports: Vec<String>,
    /// The SVG file to write [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    /// The heading
    #[arg(long)]
    title: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    /// Pages a second against the number of clients
    Throughput,
    /// The share of grabs that took longer than each time
    Latency,
    /// Misses in each second, with the first report's faults marked
    Misses,
}

pub fn run(args: Args) -> Result<()> {
    let (mut runs, mut label) = (Vec::new(), None);
    for report in &args.reports {
        let labelled = report.split_once('=').filter(|_| !Path::new(report).exists());
        label = labelled.map(|(label, _)| label).or(label);
        let mut run = Run::load(labelled.map_or(&**report, |(_, path)| path).as_ref())?;
        run.label = label.map_or(run.label, String::from);
        runs.push(run);
    }
    let plot = match args.kind {
        Kind::Throughput => Plot::Throughput,
        Kind::Latency => Plot::Latency,
        Kind::Misses => Plot::Misses,
    };
    let svg = plot.draw(&runs, args.title.as_deref())?;
    match args.out {
        Some(out) => {
            std::fs::write(&out, svg).with_context(|| format!("cannot write {}", out.display()))?
        }
        // A reader such as `head` may stop early.
        None => _ = writeln!(io::stdout(), "{svg}"),
    }
    Ok(())
}
