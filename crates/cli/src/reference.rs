//! `keelring completions` and `keelring manual`, which describe the command to shells and to `man`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::CommandFactory;

use crate::Command;

#[derive(clap::Args)]
pub struct CompletionsArgs {
    /// The shell that will read the script
    shell: clap_complete::Shell,
}

#[derive(clap::Args)]
pub struct ManualArgs {
    /// Where to write a page for each command, such as /usr/local/share/man/man1
    directory: PathBuf,
}

pub fn completions(args: CompletionsArgs) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut Command::command(), "keelring", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}

pub fn manual(ManualArgs { directory }: ManualArgs) -> Result<()> {
    std::fs::create_dir_all(&directory)
        .and_then(|()| clap_mangen::generate_to(Command::command(), &directory))
        .with_context(|| format!("cannot write to {}", directory.display()))
}
