//! The `keelring` program.

use std::process::ExitCode;

use clap::Parser;

fn main() -> ExitCode {
    keelring_cli::run_program(|| keelring_cli::Command::parse().run())
}
