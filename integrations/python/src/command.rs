//! The `keelring` command, which shares the native module so that the wheel has the library only once.

use std::ffi::OsString;
use std::process::ExitCode;

use clap::Parser;
use keelring_cli::{Command, run_program, set_interpreter};
use pyo3::prelude::*;

/// Runs a command line, and says whether it succeeded. `python` with `module` starts the command again.
#[pyfunction]
pub fn run_command(
    py: Python<'_>,
    line: Vec<OsString>,
    python: OsString,
    module: Vec<OsString>,
) -> bool {
    set_interpreter(python, module);
    py.detach(|| run_program(|| Command::parse_from(line).run()) == ExitCode::SUCCESS)
}
