//! The commands that belong to `keelring-lab`. Here they only say so.

use anyhow::{Result, bail};

#[derive(clap::Args)]
#[command(hide = true, disable_help_flag = true)]
pub struct Args {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    rest: Vec<String>,
}

pub fn run(name: &str, args: Args) -> Result<()> {
    let line = [&[name.to_owned()], &args.rest[..]].concat().join(" ");
    bail!(
        "`{name}` is a command of the program keelring-lab; run `keelring-lab {line}`, or in a \
         checkout `cargo run --release --bin keelring-lab -- {line}`"
    )
}
