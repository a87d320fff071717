//! Three wardens as processes, which can be killed, paused, cut off, wiped and given old disks.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::Result;
use keelring_harness::{Process, Relay, free_address};

/// One warden's machine. Others reach it through a relay.
pub(super) struct Machine {
    command: Box<dyn Fn() -> Command + Send>,
    dir: PathBuf,
    pub relay: Relay,
    pub process: Option<Process>,
}

impl Machine {
    /// Chooses a warden's addresses. The pool must list the relay's.
    pub fn plan() -> Result<(String, Relay)> {
        let listen = free_address(None)?;
        Ok((listen.clone(), Relay::start(&listen)))
    }

    pub fn start(
        program: &Path,
        pool_file: PathBuf,
        (listen, relay): (String, Relay),
    ) -> Result<Machine> {
        let (program, dir) =
            (program.to_owned(), pool_file.with_file_name(listen.replace('.', "-")));
        let (advertised, own) = (relay.address().to_owned(), dir.clone());
        let command = move || {
            let mut command = Command::new(&program);
            command.args(["warden", "--listen", &listen, "--advertise", &advertised]);
            command.arg("--dir").arg(&own).env("KEELRING_POOL", &pool_file).stdout(Stdio::null());
            command.env("KEELRING_LOG", std::env::var_os("KEELRING_LOG").unwrap_or("off".into()));
            command
        };
        let mut machine = Machine { command: Box::new(command), dir, relay, process: None };
        machine.restart()?;
        Ok(machine)
    }

    pub fn restart(&mut self) -> Result<()> {
        self.process = None;
        self.process = Some(Process::spawn((self.command)())?);
        Ok(())
    }

    /// Kills the warden, and puts a copy of its disk by.
    pub fn save(&mut self) -> Result<()> {
        self.process = None;
        copy(&self.dir, &self.dir.with_extension("saved"))
    }

    /// Kills the warden, and gives it the disk that was put by, or an empty one.
    pub fn restore(&mut self, is_empty: bool) -> Result<()> {
        self.process = None;
        copy(&self.dir.with_extension(if is_empty { "none" } else { "saved" }), &self.dir)
    }
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    _ = fs::remove_dir_all(to);
    fs::create_dir(to)?;
    for file in fs::read_dir(from).into_iter().flatten() {
        let file = file?;
        fs::copy(file.path(), to.join(file.file_name()))?;
    }
    Ok(())
}
