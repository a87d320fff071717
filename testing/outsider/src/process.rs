//! The child processes of both programs.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

/// A child that ends when it is dropped, or when the thread that started it does.
pub struct Process(pub Child);

impl Process {
    pub fn spawn(command: &mut Command) -> Result<Process> {
        // SAFETY: the hook makes one system call, and touches no memory.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        Ok(Process(command.spawn().with_context(|| format!("cannot start {command:?}"))?))
    }

    /// Starts a memory node, and waits until it listens.
    pub fn spawn_node(command: &mut Command) -> Result<Process> {
        let (mut node, mut line) = (Process::spawn(command.stdout(Stdio::piped()))?, String::new());
        BufReader::new(node.0.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
        ensure!(line.starts_with("listening"), "{command:?} did not start");
        Ok(node)
    }

    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        if !self.has_ended() {
            kill_process(Pid::from_child(&self.0), signal)?;
        }
        Ok(())
    }

    pub fn has_ended(&mut self) -> bool {
        !matches!(self.0.try_wait(), Ok(None))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A server's address. A loopback address for each run keeps a dead node's port free for its restart.
pub fn address(server: usize) -> String {
    let [.., a, b, c] = std::process::id().to_be_bytes();
    format!("127.{}.{b}.{c}:{}", 128 + a, 7400 + server)
}
