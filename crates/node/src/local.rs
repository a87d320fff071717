//! What it takes to run memory nodes on this machine, for a trial or a test, and to leave nothing
//! behind: addresses, a directory for the regions, and children that end with their parent.

use std::fmt::Display;
use std::fs::File;
use std::io;
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use tempfile::TempDir;

use crate::region::logout;
use crate::region::memory::link_to_memory;

/// Room beyond the allocator's metadata, in bytes, for the pages that get written.
pub const PAGE_ROOM: u64 = 1 << 30;

/// Has the kernel kill the child when the thread that spawns it ends. The child also gets a process
/// group of its own, so that the terminal's Ctrl-C reaches only the parent.
pub fn die_with_this_thread(command: &mut Command) {
    let parent = getpid();
    let die_with_parent = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::NotFound.into()) }
    };
    // SAFETY: between fork and exec the closure makes two system calls and allocates nothing.
    unsafe { command.process_group(0).pre_exec(die_with_parent) };
}

/// An address that is free on `host`, or else on loopback.
///
/// Each server gets a loopback address of its own. No other socket then takes its port while the
/// server is down, and a large fleet does not run out of ports.
pub fn free_address(host: Option<IpAddr>) -> io::Result<String> {
    let loopback =
        || Ipv4Addr::new(127, fastrand::u8(1..255), fastrand::u8(..), fastrand::u8(1..255));
    let host = host.unwrap_or_else(|| loopback().into());
    let listener =
        TcpListener::bind((host, 0)).map_err(saying(format!("cannot listen on {host}")))?;
    Ok(listener.local_addr()?.to_string())
}

/// A directory that is removed when this is dropped, or by a janitor process if we are killed.
#[derive(Debug)]
pub struct Scratch {
    dir: TempDir,
    janitor: Child,
    /// The memory of the regions, if the directory is on a disk.
    regions: Vec<File>,
}

impl Scratch {
    /// Makes a directory in /dev/shm if that has room for `bytes` and no logout can empty it, and
    /// otherwise in the temporary directory.
    pub fn new(bytes: u64) -> io::Result<Self> {
        let fits = rustix::fs::statvfs("/dev/shm")
            .is_ok_and(|shm| shm.f_bavail * shm.f_frsize > bytes)
            && logout::spares_our_scratch();
        let make = |parent: &Path| tempfile::Builder::new().prefix("keelring-").tempdir_in(parent);
        let dir = match fits.then(|| make(Path::new("/dev/shm"))) {
            Some(Ok(dir)) => dir,
            _ => make(&std::env::temp_dir())
                .map_err(saying("cannot make a scratch directory; set TMPDIR"))?,
        };
        logout::mark_temporary(dir.path())?;
        // Its input ends when we do.
        let janitor = Command::new("sh")
            .args(["-c", r#"trap '' HUP INT TERM; read -r _; rm -rf -- "$0""#])
            .arg(dir.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .map_err(saying("cannot start sh"))?;
        Ok(Self { dir, janitor, regions: Vec::new() })
    }

    /// Lets a node make a region of this name here, even if the directory is on a disk.
    pub fn allow_region(&mut self, name: &str) -> io::Result<()> {
        let memory = link_to_memory(&self.path().join(name));
        self.regions.extend(memory.map_err(saying("cannot make a region"))?);
        Ok(())
    }

    /// Where the directory is.
    pub fn path(&self) -> &Path {
        self.dir.path()
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Waiting closes the janitor's input first.
        let _ = self.janitor.wait();
    }
}

fn saying(what: impl Display) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{what}: {error}"))
}
