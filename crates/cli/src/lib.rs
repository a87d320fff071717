//! The `keelring` command. Each subcommand has a file of its own.
//!
//! This crate is a library only so that `keelring-lab` and the Python package can run the same commands.
//! The library's interface may change in any release.

mod audit;
mod doctor;
mod drains;
mod evict;
mod flags;
mod format;
mod group;
mod health;
mod http;
mod init;
mod key;
mod launch;
mod levels;
mod limit;
mod logger;
mod memnode;
mod metrics;
mod nodes;
mod output;
mod parallel;
mod program;
mod recover;
mod reference;
mod scratch;
mod server;
mod shape;
mod signals;
mod status;
mod top;
mod up;
mod upgrade;
mod view;
mod warden;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

pub use program::set_interpreter;

/// What `--version` prints after the name.
fn version() -> &'static str {
    static VERSION: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| {
        format!("{} ({})", env!("CARGO_PKG_VERSION"), keelring::Level::supported())
    });
    &VERSION
}

/// A free-page allocator for a pool of remote memory.
#[derive(Parser)]
#[command(name = "keelring", version = version())]
pub enum Command {
    /// Run a whole pool on this machine, until Ctrl-C
    Up(up::Args),
    /// Write the pool file for a new pool, with a fresh key
    Init(init::Args),
    /// Serve one server's memory
    Memnode(memnode::Args),
    /// Prepare the servers' memory for lending, so that every page is free
    Format(format::Args),
    /// Take back the pages of clients that die, and decide with the other wardens
    Warden(warden::Args),
    /// Show the servers and the clients
    Status(status::Args),
    /// Show them live, with rates
    Top(top::Args),
    /// Check this machine and every server, and say what to fix
    Doctor(doctor::Args),
    /// Check one memory node or one warden, and exit with 0 if it is well
    Health(health::Args),
    /// Account for every page by id
    Audit(audit::Args),
    /// Show or set the most pages that a client may hold
    Limit(limit::Args),
    /// End a client's leases, and take its pages back
    Evict(evict::Args),
    /// End a job's group, and take its parcels' pages back
    Group(group::Args),
    /// Add a server to a running pool, drain one, or remove one
    Server(server::Args),
    /// Rebuild the wardens' log from the servers, if their disks have gone back or are lost
    Recover(recover::Args),
    /// Change the pool's key while it runs
    Key(key::Args),
    /// Mount a directory whose files live in the pool, until Ctrl-C
    Scratch(scratch::Args),
    /// Raise a running pool to this release's level, or convert a stopped pool of format 7, 11 or 12
    Upgrade(upgrade::Args),
    /// Print a script with which a shell completes this command
    Completions(reference::CompletionsArgs),
    /// Write the manual pages
    Manual(reference::ManualArgs),
}

impl Command {
    /// Does what the command line asked for.
    pub fn run(self) -> Result<()> {
        keelring::parts::LogQueue::keep_a_thread();
        // `doctor` first reports the limit that a client would have.
        if !matches!(self, Command::Doctor(_)) {
            parallel::allow_all_files();
        }
        let outcome = match self {
            Command::Up(args) => up::run(args),
            Command::Init(args) => init::run(args),
            Command::Memnode(args) => memnode::run(args),
            Command::Format(args) => format::run(args),
            Command::Warden(args) => warden::run(args),
            Command::Status(args) => status::run(args),
            Command::Top(args) => top::run(args),
            Command::Doctor(args) => doctor::run(args),
            Command::Health(args) => health::run(args),
            Command::Audit(args) => audit::run(args),
            Command::Limit(args) => limit::run(args),
            Command::Evict(args) => evict::run(args),
            Command::Group(args) => group::run(args),
            Command::Server(args) => server::run(args),
            Command::Recover(args) => recover::run(args),
            Command::Key(args) => key::run(args),
            Command::Scratch(args) => scratch::run(args),
            Command::Upgrade(args) => upgrade::run(args),
            Command::Completions(args) => reference::completions(args),
            Command::Manual(args) => reference::manual(args),
        };
        outcome.map_err(flags::explain_wait)
    }
}

/// Starts the log, runs a program's body, and turns an error into a message and an exit code.
pub fn run_program(body: impl FnOnce() -> Result<()>) -> ExitCode {
    logger::install();
    if let Err(error) = body() {
        log::logger().flush();
        output::complain(format!("error: {error:#}"));
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}
