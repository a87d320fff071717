//! Whether `systemd-logind` would delete a region. When an ordinary user's last session has ended, that
//! service deletes all of the user's files in `/dev/shm`, even those that a process has open.

use std::path::Path;
use std::process::Command;

/// A directory that has a file of this name is removed by its owner, so its regions need not be saved.
const TEMPORARY: &str = ".keelring-temporary";

/// Lower numbers are those of system users, whose files are left alone.
const FIRST_USER: u32 = 1000;

/// Says that this directory is to be removed with its regions, so that no node writes a deleted one back.
pub fn mark_temporary(directory: &Path) -> std::io::Result<()> {
    std::fs::write(directory.join(TEMPORARY), "")
}

pub(super) fn is_temporary(region: &Path) -> bool {
    region.with_file_name(TEMPORARY).exists()
}

/// Whether a logout of our user would delete the files in this directory.
pub(crate) fn empties(directory: &Path) -> bool {
    let user = rustix::process::geteuid().as_raw();
    let said = |line: &str| {
        let mut words = line.split_whitespace();
        let output = Command::new(words.next()?).args(words).output().ok()?;
        Some(String::from_utf8_lossy(&output.stdout).trim().to_owned())
    };
    let setting = "busctl get-property org.freedesktop.login1 /org/freedesktop/login1 \
                   org.freedesktop.login1.Manager RemoveIPC";
    user >= FIRST_USER
        && directory.canonicalize().is_ok_and(|it| it.starts_with("/dev/shm"))
        && Path::new("/run/systemd/seats").exists()
        && said(setting).as_deref() != Some("b false")
        && said(&format!("loginctl show-user {user} -p Linger")).as_deref() != Some("Linger=yes")
}

/// Whether this process runs in one of its user's sessions. The clean-up then waits for it, or ends it.
#[cfg(feature = "local")]
fn is_in_session() -> bool {
    let slice = format!("/user-{}.slice/", rustix::process::geteuid().as_raw());
    std::fs::read_to_string("/proc/self/cgroup").is_ok_and(|groups| groups.contains(&slice))
}

/// Whether files in `/dev/shm` last for as long as this process does.
#[cfg(feature = "local")]
pub(crate) fn spares_our_scratch() -> bool {
    is_in_session() || !empties(Path::new("/dev/shm"))
}
