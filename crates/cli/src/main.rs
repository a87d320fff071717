//! The `keelring` command. Each subcommand has a file of its own.

mod bench;
mod common;
mod memnode;
mod warden;

use std::process::ExitCode;

use clap::Parser;

/// A free-page allocator for a pool of remote memory.
#[derive(Parser)]
#[command(name = "keelring", version)]
enum Command {
    /// Serve one server's memory
    Memnode(memnode::Args),
    /// Watch the clients' leases, and take back the pages of those that die
    Warden(warden::Args),
    /// Run a workload on a cluster of its own, and check the promises
    Bench(Box<bench::Args>),
    #[command(name = keelring_bench::agent::SUBCOMMAND, hide = true)]
    BenchAgent,
}

fn main() -> ExitCode {
    env_logger::init_from_env(env_logger::Env::new().filter_or("KEELRING_LOG", "warn"));
    let outcome = match Command::parse() {
        Command::Memnode(args) => memnode::run(args),
        Command::Warden(args) => warden::run(args),
        Command::Bench(args) => bench::run(*args),
        Command::BenchAgent => keelring_bench::agent::main(),
    };
    if let Err(error) = outcome {
        eprintln!("error: {error:#}");
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}
