//! The `keelring` command. Each subcommand has a file of its own.

mod audit;
mod bench;
mod common;
mod doctor;
mod format;
mod http;
mod init;
mod logger;
mod memnode;
mod metrics;
mod plot;
mod sim;
mod status;
mod top;
mod up;
mod view;
mod warden;

use std::process::ExitCode;

use clap::Parser;

/// A free-page allocator for a pool of remote memory.
#[derive(Parser)]
#[command(name = "keelring", version)]
enum Command {
    /// Run a whole pool on this machine, until Ctrl-C
    Up(up::Args),
    /// Write the pool file for a new pool, with a fresh key
    Init(init::Args),
    /// Serve one server's memory
    Memnode(memnode::Args),
    /// Make every page of the servers free
    Format(format::Args),
    /// Watch the clients' leases, and take back the pages of those that die
    Warden(warden::Args),
    /// Show the servers and the clients
    Status(status::Args),
    /// Show them live, with rates
    Top(top::Args),
    /// Check this machine and every server, and say what to fix
    Doctor(doctor::Args),
    /// Account for every page by id
    Audit(audit::Args),
    /// Run a workload on a cluster of its own, and check the promises
    Bench(Box<bench::Args>),
    /// Run the protocol in virtual time under faults, and check the promises
    Sim(sim::Args),
    /// Draw the benchmark's reports as SVG
    Plot(plot::Args),
    #[command(name = keelring_lab::agent::SUBCOMMAND, hide = true)]
    BenchAgent,
}

fn main() -> ExitCode {
    logger::install();
    let outcome = match Command::parse() {
        Command::Up(args) => up::run(args),
        Command::Init(args) => init::run(args),
        Command::Memnode(args) => memnode::run(args),
        Command::Format(args) => format::run(args),
        Command::Warden(args) => warden::run(args),
        Command::Status(args) => status::run(args),
        Command::Top(args) => top::run(args),
        Command::Doctor(args) => doctor::run(args),
        Command::Audit(args) => audit::run(args),
        Command::Bench(args) => bench::run(*args),
        Command::Sim(args) => sim::run(args),
        Command::Plot(args) => plot::run(args),
        Command::BenchAgent => keelring_lab::agent::main(),
    };
    if let Err(error) = outcome {
        eprintln!("error: {error:#}");
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}
