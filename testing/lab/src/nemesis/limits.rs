//! Takes away a running process's spare files or memory, by lowering its resource limits.

use std::collections::HashSet;
use std::fs::{read_dir, read_to_string};

use anyhow::{Context, Result};
use keelring_harness::Process;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::workload::Kind;

/// A limit that has been lowered.
pub(super) struct Lowered {
    pid: Pid,
    resource: Resource,
    before: Rlimit,
}

impl Lowered {
    /// Lets the process keep what it has, and reuse what it frees, but get nothing more.
    pub(super) fn new(kind: Kind, process: &mut Process) -> Result<Self> {
        let pid = Pid::from_child(process.child());
        let (resource, in_use) = match kind {
            Kind::NoFiles => (Resource::Nofile, first_free_descriptor(pid)),
            _ => (Resource::Data, data_bytes(pid)),
        };
        let in_use = in_use.with_context(|| format!("cannot read /proc/{pid}"))?;
        let limit = Rlimit { current: Some(in_use), maximum: getrlimit(resource).maximum };
        let before = prlimit(Some(pid), resource, limit).context("cannot lower a limit")?;
        Ok(Self { pid, resource, before })
    }

    /// Gives the old limit back, unless the process has ended or been replaced.
    pub(super) fn restore(self, process: Option<&mut Process>) -> Result<()> {
        if let Some(process) = process
            && Pid::from_child(process.child()) == self.pid
            && process.exited().is_none()
        {
            prlimit(Some(self.pid), self.resource, self.before)
                .context("cannot restore a limit")?;
        }
        Ok(())
    }
}

fn first_free_descriptor(pid: Pid) -> Option<u64> {
    let entries = read_dir(format!("/proc/{pid}/fd")).ok()?.flatten();
    let open: HashSet<u64> =
        entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
    (0..).find(|number| !open.contains(number))
}

/// The private, writable memory that the process has mapped.
fn data_bytes(pid: Pid) -> Option<u64> {
    let status = read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = status.split_once("VmData:")?.1.split_whitespace().next()?;
    Some(kib.parse::<u64>().ok()? << 10)
}
