//! Child processes that never outlive us, however we end.

use std::io::{self, BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::sync::{LazyLock, mpsc};

use anyhow::{Context, Result};
use keelring_node::local::die_with_this_thread;
use rustix::process::{Pid, Signal, getpriority_process, kill_process, setpriority_process};

/// A child that is killed when this is dropped, and by the kernel if we die first.
#[derive(Debug)]
pub struct Process(Child);

impl Process {
    /// Starts `command` in a process group of its own, where the terminal's Ctrl-C does not go.
    pub fn spawn(mut command: Command) -> Result<Self> {
        die_with_this_thread(&mut command);
        let program = PathBuf::from(command.get_program());
        let child = on_lasting_thread(command).with_context(|| {
            format!(
                "cannot start {}; if processes have run out, see kernel.pid_max and `ulimit -u`",
                program.display()
            )
        })?;
        Ok(Self(child))
    }

    /// Starts a server, at the priority that a memory node takes for itself. Otherwise a restart
    /// would wait behind all the workers, for many seconds if they fill the cores. With `real_time`
    /// it never waits for a core, as a NIC does not, if we have the right to arrange that.
    pub fn spawn_server(mut command: Command, real_time: bool) -> Result<Self> {
        if real_time {
            let lowest = libc::sched_param { sched_priority: 1 };
            // SAFETY: between fork and exec the closure makes one system call, which only reads
            // `lowest`.
            unsafe {
                command.pre_exec(move || {
                    libc::sched_setscheduler(0, libc::SCHED_RR, &lowest);
                    Ok(())
                })
            };
        }
        let server = Self::spawn(command)?;
        // SAFETY: the call only reads a process's policy.
        if real_time && unsafe { libc::sched_getscheduler(server.0.id() as _) } != libc::SCHED_RR {
            eprintln!("a server may not run in real time and can starve; see `ulimit -r`");
        }
        promote(Pid::from_child(&server.0), SERVER_PRIORITY);
        Ok(server)
    }

    /// Waits for the first line that the child prints, which is empty if the child ends first. The
    /// child's output must be piped.
    pub fn first_line(&mut self) -> io::Result<String> {
        let mut line = String::new();
        BufReader::new(self.0.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
        Ok(line.trim_end().into())
    }

    /// The child, for its pipes.
    pub fn child(&mut self) -> &mut Child {
        &mut self.0
    }

    /// Freezes the process with SIGSTOP.
    pub fn pause(&mut self) {
        self.signal(Signal::STOP);
    }

    /// Wakes the process with SIGCONT.
    pub fn resume(&mut self) {
        self.signal(Signal::CONT);
    }

    /// Sends SIGKILL, without waiting.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
    }

    /// How the process ended, if it has.
    pub fn exited(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    fn signal(&mut self, signal: Signal) {
        // Once the child has been reaped, its id may be somebody else's.
        if self.exited().is_none() {
            let _ = kill_process(Pid::from_child(&self.0), signal);
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        let _ = self.0.wait();
    }
}

/// How far the memory nodes go ahead of the workers. The library's background threads go as far.
pub const SERVER_PRIORITY: i32 = 20;

/// Raises a thread's priority, if we may.
pub fn promote(thread: Pid, by: i32) {
    let thread = Some(thread);
    _ = getpriority_process(thread).and_then(|nice| setpriority_process(thread, nice - by));
}

/// The kernel kills a child when the *thread* that started the child ends. So all children are
/// started by one thread, which never ends.
fn on_lasting_thread(command: Command) -> io::Result<Child> {
    type Request = (Command, mpsc::Sender<io::Result<Child>>);
    static REQUESTS: LazyLock<mpsc::Sender<Request>> = LazyLock::new(|| {
        let (requests, queue) = mpsc::channel::<Request>();
        std::thread::spawn(move || {
            for (mut command, reply) in queue {
                let _ = reply.send(command.spawn());
            }
        });
        requests
    });
    let (reply, child) = mpsc::channel();
    REQUESTS.send((command, reply)).map_err(io::Error::other)?;
    child.recv().map_err(io::Error::other)?
}
