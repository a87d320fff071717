//! The child processes of both programs.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{
    Pid, Signal, kill_process, set_parent_process_death_signal, setpriority_process,
};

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
        // A node has a machine of its own in real life, so it must not start or end behind the clients.
        let take_priority = || {
            let _ = (setpriority_process(None, -20), Rank::Ordinary.take());
            Ok(())
        };
        // SAFETY: the hook makes two system calls, and allocates nothing.
        unsafe { command.pre_exec(take_priority) };
        // Clients come through proxies, or from other machines.
        command.env("KEELRING_NEVER_RESTORED", "1");
        // Each start is a new pod, so a region that we delete is known to be gone, as after a reboot.
        command.env("KEELRING_ENDS_WITH_POD", "/proc/sys/kernel/random/uuid");
        let (mut node, mut line) = (Process::spawn(command.stdout(Stdio::piped()))?, String::new());
        BufReader::new(node.0.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
        ensure!(line.starts_with("listening"), "{command:?} did not start");
        Ok(node)
    }

    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        if !self.has_ended() {
            kill_process(Pid::from_child(&self.0), signal)?;
            if signal == Signal::STOP {
                self.stop_each_thread()?;
            }
        }
        Ok(())
    }

    /// A signal to a process waits for its main thread to get a core. On a full machine, threads of
    /// a higher priority would work on for up to seconds into their pause.
    fn stop_each_thread(&self) -> Result<()> {
        for task in std::fs::read_dir(format!("/proc/{}/task", self.0.id()))? {
            let thread: i32 = task?.file_name().to_string_lossy().parse()?;
            // SAFETY: the call touches no memory.
            unsafe { libc::syscall(libc::SYS_tgkill, self.0.id(), thread, libc::SIGSTOP) };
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

/// A thread's claim to a core. What stands for the network, or for the hand that strikes a fault,
/// must not wait for the processes under test, whose background threads run at nice -20.
#[derive(Clone, Copy)]
pub enum Rank {
    Ordinary,
    /// Before all ordinary threads.
    First,
    /// The same, and so are the processes that it starts.
    FirstWithChildren,
}

impl Rank {
    /// Gives the calling thread this rank, if the process has the right.
    pub fn take(self) -> bool {
        let (policy, sched_priority) = match self {
            Rank::Ordinary => (libc::SCHED_OTHER, 0),
            Rank::First => (libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK, 1),
            Rank::FirstWithChildren => (libc::SCHED_FIFO, 1),
        };
        // SAFETY: the call reads only its parameter.
        unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority }) == 0 }
    }
}

/// The number from which the wardens' addresses are counted.
pub const FIRST_WARDEN: usize = 20;

/// A server's address. A loopback address for each run keeps a dead node's port free for its restart.
pub fn address(server: usize) -> String {
    let [.., a, b, c] = std::process::id().to_be_bytes();
    format!("127.{}.{b}.{c}:{}", 128 + a, 7400 + server)
}
